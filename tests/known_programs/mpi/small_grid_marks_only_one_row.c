#include <lastin/regions.h>
#include "spinning.h"

int main(void) {
  MPI_Comm row, column;
  start();
  MPI_Comm_split(comm, rank / 2, 0, &row);
  MPI_Comm_split(comm, rank % 2, 0, &column);
  for (int s = 1; s <= 105; s++) {
    lastin_step(s);
    WORK(4 * jitter());
    MPI_Alltoall(out, 1, MPI_DOUBLE, in, 1, MPI_DOUBLE, row);
    WORK(3 * jitter());
    MPI_Alltoall(out, 1, MPI_DOUBLE, in, 1, MPI_DOUBLE, column);
    if (CONTROL) global_sum();
    if (rank == 3 && s % 10 == 0) usleep(40000);
  }
  MPI_Finalize();
}
