// Usage: mpi_barrier_loop GENERATIONS. The yardstick for barrier_loop, timed in the same way.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const long generations = argc == 2 ? strtol(argv[1], NULL, 10) : 0;
  if (generations < 10) {
    fputs("usage: mpi_barrier_loop GENERATIONS (10 or more)\n", stderr);
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  const long warm_up = generations / 10;
  for (long i = 0; i < warm_up; ++i) MPI_Barrier(MPI_COMM_WORLD);
  const double start_s = MPI_Wtime();
  for (long i = warm_up; i < generations; ++i) MPI_Barrier(MPI_COMM_WORLD);
  const double mean_ns = (MPI_Wtime() - start_s) * 1e9 / (double)(generations - warm_up);

  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) printf("{\"mean_ns\": %.0f}\n", mean_ns);
  MPI_Finalize();
  return 0;
}
