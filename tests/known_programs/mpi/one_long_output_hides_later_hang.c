// A ring with steps of 10 ms. Rank 0 writes a restart file after step 50, and hangs in step 300.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

void read_forcing(void) {
  for (fclose(fopen("hung", "w"));;) usleep(20000);
}

int main(int argc, char** argv) {
  int rank, size, in;
  double sum = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int step = 1;; step++) {
    usleep(10000);
    if (rank == 0 && step == 300) read_forcing();
    for (int field = 0; field < 4; field++)
      MPI_Sendrecv(&rank, 1, MPI_INT, (rank + 1) % size, 0, &in, 1, MPI_INT,
                   (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    if (step != 50) continue;
    if (rank == 0) sleep(atoi(argv[1]));
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
