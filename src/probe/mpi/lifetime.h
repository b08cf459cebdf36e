// Notes this process's timeline::Lifetime.
#pragma once

namespace lastin::mpi {

void note_entering_init();
// These two only while it is recording.
void note_leaving_init();
void note_entering_finalize();

}  // namespace lastin::mpi
