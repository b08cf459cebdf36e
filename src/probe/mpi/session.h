// This process's profiling, from MPI_Init to MPI_Finalize.
#pragma once

namespace lastin::mpi {

// All ranks call this, just after MPI is initialised. If any cannot profile, none does.
void begin_session();
// Just before MPI is finalised. Once all ranks have come, it takes ten seconds at most, whatever
// state their agents are in.
void end_session();
void abort_session(int code);
// Says why a program that never called MPI_Init is not recorded.
void report_if_worldless();

}  // namespace lastin::mpi
