// A ring with steps of 10 ms. Rank 1 hangs in the step that the first argument gives, if any.
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
#ifdef MARK
#include <lastin/regions.h>
#else
#define lastin_step(n)
#endif
void read_forcing(void) {
  for (;;) usleep(20000);
}

int main(int argc, char** argv) {
  int rank, size, in;
  double sum = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int step = 1; step <= 100000; step++) {
    lastin_step(step);
    usleep(10000);
    if (rank == 1 && argc > 1 && step == atoi(argv[1])) read_forcing();
    MPI_Sendrecv(&rank, 1, MPI_INT, (rank + 1) % size, 0, &in, 1, MPI_INT, (rank + size - 1) % size,
                 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
