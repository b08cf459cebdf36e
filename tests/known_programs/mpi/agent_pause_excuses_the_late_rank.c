// Seventy steps a second. Rank 2 is blocked for 2 s in step 430. Ranks wait by polls with short
// sleeps.
#define LIBRARY_SPINS
#include "sleeping.h"

static void read_forcing(int step) { nap(14000 + (step == 430 && rank == 2 ? 2000000 : 0)); }

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 600; ++step) {
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    read_forcing(step);
    MPI_Request request;
    MPI_Iallreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
    for (int done = 0; MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done;) nap(300);
  }
  MPI_Finalize();
}
