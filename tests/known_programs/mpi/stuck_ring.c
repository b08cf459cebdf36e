// A ring with steps of 10 ms. In step 100, rank 1 does what the argument says.
#include <lastin/regions.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

void density(void) {
  for (volatile int i = 0; i < 1000000; i++) {
  }
}
void iterate_for_ever(int with_timer) {
  for (;;) {
    if (with_timer) lastin_region_begin("density");
    density();
    if (with_timer) lastin_region_end();
  }
}

int main(int argc, char** argv) {
  int rank, size, in;
  double sum = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int step = 1;; step++) {
    usleep(10000);
    if (rank == 1 && step == 100) {
      fclose(fopen("hung", "w"));
      if (!strcmp(argv[1], "exit")) exit(1);
      if (!strcmp(argv[1], "killed")) raise(SIGKILL);
      iterate_for_ever(!strcmp(argv[1], "timer"));
    }
    for (int field = 0; field < 4; field++)
      MPI_Sendrecv(&rank, 1, MPI_INT, (rank + 1) % size, 0, &in, 1, MPI_INT,
                   (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
}
