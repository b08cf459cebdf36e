// Keeps a process that is exiting for a moment longer, in which it does nothing of the program's.
#pragma once

namespace lastin::mpi {

// For good. Of threads that call it at once, only one returns. False if that has called it before.
bool halt_other_threads();

// From a destructor. Once all others have run, the process's files are flushed and its other
// threads halted. It then calls `wait`, which may take no lock, and exits with the program's
// status.
void wait_at_end_of_exit(void (*wait)(int status));

}  // namespace lastin::mpi
