// A healthy model with steps of 3 s. After each column of 10 us, it asks whether a message has
// come.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + 1e-9 * t.tv_nsec;
}
void column(void) {
  for (double end = now() + 10e-6; now() < end;) {
  }
}

int main(int argc, char** argv) {
  int rank, flag, polls = atoi(argv[1]);
  double sum = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 100; step++) {
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    for (double end = now() + 3; now() < end;) {
      column();
      if (polls) MPI_Iprobe(MPI_ANY_SOURCE, 99, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
    }
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
