#include "spinning.h"

/* Rank 1 has more of its work before it posts its halo, and less after. Nobody waits in between. */
int main(int argc, char** argv) {
  MPI_Request q[2];
  start();
  double began = now();
  for (int s = 1; s <= 150; s++) {
    WORK((rank == 1 ? atof(argv[1]) : 4) * jitter());
    MPI_Irecv(in, 1, MPI_DOUBLE, (rank + size - 1) % size, 1, comm, q);
    MPI_Isend(out, 1, MPI_DOUBLE, (rank + 1) % size, 1, comm, q + 1);
    WORK((rank == 1 ? atof(argv[2]) : 20) * jitter());
    MPI_Waitall(2, q, MPI_STATUSES_IGNORE);
    global_sum();
  }
  if (rank == 0) printf("%f\n", now() - began);
  MPI_Finalize();
}
