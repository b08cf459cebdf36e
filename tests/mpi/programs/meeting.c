// A library that Python opens with ctypes.
#include <mpi.h>

int meet_the_others(void) { return MPI_Barrier(MPI_COMM_WORLD) != MPI_SUCCESS; }
