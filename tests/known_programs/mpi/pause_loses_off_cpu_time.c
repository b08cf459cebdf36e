// All of every rank's work is spent asleep, as in waits for a slow disk.
#include "sleeping.h"

static void edge(void) {
  MPI_Sendrecv(&one, 1, MPI_INT, rank, 0, &sum, 1, MPI_INT, rank, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= atoi(argv[1]); ++step) {
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    for (int field = 0; field < 10; ++field) {
      nap(2000);
      edge();
    }
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
