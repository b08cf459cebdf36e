// This process's profiling, from MPI_Init to MPI_Finalize.
#pragma once

namespace lastin::mpi {

// All ranks call this, just after MPI is initialised. If any cannot profile, none does.
void begin_session();
// Around MPI_Finalize, inside which the session ends. Once all ranks have come and run their delete
// callbacks, that takes ten seconds at most, whatever state their agents are in.
void before_finalize();
void after_finalize();
void abort_session(int code);
// At the end of an MPI_Session. If MPI_Init is never called, the exit says why nothing was
// recorded.
void report_if_worldless();

}  // namespace lastin::mpi
