// Rank 1 is 90 ms late in every 20th step. Rank 0 waits for it by polls with short sleeps, and is
// last at the sum.
#define LIBRARY_SPINS
#include "sleeping.h"

static void physics(int step) { nap(10000 + (step % 20 == 0 && rank == 1 ? 90000 : 0)); }
static void exchange(int peer) {
  MPI_Sendrecv(&one, 1, MPI_INT, peer, 0, &sum, 1, MPI_INT, peer, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
}
static void halo(void) {
  MPI_Request q[2];
  MPI_Irecv(&sum, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, q);
  MPI_Isend(&one, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, q + 1);
  for (int done = 0; MPI_Testall(2, q, &done, MPI_STATUSES_IGNORE), !done;) nap(400);
}

static void periodic_edges(void) {
  for (int field = 0; field < 400; ++field) exchange(rank);
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= atoi(argv[1]); ++step) {
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    physics(step);
    halo();
    periodic_edges();
    nap(rank == 0 ? 4000 : 2000);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
