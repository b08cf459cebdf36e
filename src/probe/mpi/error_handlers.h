// The probe must learn that a collective was refused before the program's error handler runs, since
// that may take long, make collectives, or never return. So MPI is given a stand-in for each.
#pragma once

namespace lastin::mpi {

// Handlers of communicators, windows and files differ only in what the first argument points at.
using ErrorHandler = void(void* handle, int* code, ...);

// One that tells the calling thread of the error, and then calls `handler`. Any thread may ask.
// Past 256 different functions, it is `handler` itself.
ErrorHandler* stand_in_for(ErrorHandler* handler);

}  // namespace lastin::mpi
