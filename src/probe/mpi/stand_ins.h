// Functions that MPI is given in place of the program's callbacks, and that call those. Any thread
// may ask for one. Past 256 different functions of a kind, it gets the program's own. Recording
// then stops for a handler, and a line says so for a delete function.
#pragma once

namespace lastin::mpi {

// Handlers of communicators, windows and files differ only in what the first argument points at.
using ErrorHandler = void(void* handle, int* code, ...);
// The probe must learn that a collective was refused before the handler runs, since that may take
// long, make collectives, or never return.
ErrorHandler* stand_in_for(ErrorHandler* handler);
// Once. Those that Open MPI's Fortran and C++ bindings make pass no wrapper, so the probe also
// stands in for the function by which that library runs them.
void watch_open_mpis_handlers();

// Of an attribute. C's has four arguments, and Fortran's five, all of which come in registers.
using DeleteFunction = int(void*, void*, void*, void*, void*);
// MPICH keeps only the result of the last one on MPI_COMM_WORLD, which is the probe's. So that must
// pass on the result of the one before.
DeleteFunction* stand_in_for(DeleteFunction* function);
// Whether that has been given any.
bool has_delete_callbacks();
// That of the latest on MPI_COMM_WORLD since this was last called, or else MPI_SUCCESS.
int take_worlds_delete_result();

}  // namespace lastin::mpi
