// 300 steps of 2 ms, each with a halo and a sum.
#include "routines.h"

int main(void) {
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int step = 1; step <= 300; step++) {
    if (rank == 0 && step % 10 == 0) printf("step %d\n", step), fflush(stdout);
    compute(2);
    halo(MPI_COMM_WORLD);
    cfl_check();
  }
  MPI_Finalize();
}
