#include "routines.h"

// Waits for its neighbour's halo, and keeps the library moving with a probe whose answer it
// ignores.
ROUTINE void exchange(void) {
  double in, out = 0;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  MPI_Irecv(&in, 1, MPI_DOUBLE, 1 - rank, 1, MPI_COMM_WORLD, requests);
  MPI_Isend(&out, 1, MPI_DOUBLE, 1 - rank, 1, MPI_COMM_WORLD, requests + 1);
  for (int done = 0, any; !done;) {
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &any, MPI_STATUS_IGNORE);
    MPI_Testall(2, requests, &done, statuses);
  }
}

int main(int argc, char** argv) {
  const int early_mail = !CONTROL;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 400; ++step) {
    double flux = 0, other;
    MPI_Request sent;
    if (early_mail) MPI_Isend(&flux, 1, MPI_DOUBLE, 1 - rank, 9, MPI_COMM_WORLD, &sent);
    compute(rank == 1 && step % 40 == 30 ? 55 : 5);
    exchange();
    compute(rank == 0 ? 3.1 : 3);
    if (!early_mail) MPI_Isend(&flux, 1, MPI_DOUBLE, 1 - rank, 9, MPI_COMM_WORLD, &sent);
    MPI_Recv(&other, 1, MPI_DOUBLE, 1 - rank, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&sent, MPI_STATUS_IGNORE);
    cfl_check();
  }
  MPI_Finalize();
}
