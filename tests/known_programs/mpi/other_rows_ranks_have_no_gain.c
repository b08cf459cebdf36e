#include "spinning.h"

/* A spectral model on a grid of 2 by 2: transposes along rows and columns. */
int main(int argc, char** argv) {
  MPI_Comm row, column;
  start();
  MPI_Comm_split(comm, rank / 2, 0, &row);
  MPI_Comm_split(comm, rank % 2, 0, &column);
  double began = now();
  for (int s = 1; s <= 200; s++) {
    WORK((rank == 3 ? atof(argv[1]) : 4) * jitter());
    if (rank == 0 && s % 40 == 0) usleep(20000);
    MPI_Alltoall(out, 1, MPI_DOUBLE, in, 1, MPI_DOUBLE, row);
    WORK(3 * jitter());
    MPI_Alltoall(out, 1, MPI_DOUBLE, in, 1, MPI_DOUBLE, column);
    if (CONTROL) global_sum();
  }
  if (rank == 0) printf("%f\n", now() - began);
  MPI_Finalize();
}
