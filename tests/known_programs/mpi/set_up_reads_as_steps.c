// Its set-up reads a grid for 3 s, meets, and reads a restart file. Then come 50 marked steps.
#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  double sum = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) sleep(3), fclose(fopen("grid-is-read", "w"));
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) sleep(atoi(argv[1]));
  MPI_Bcast(&sum, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  for (int step = 1; step <= 50; step++) {
    lastin_step(step);
    usleep(10000);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
