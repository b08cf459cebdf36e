// Forty marked steps a second, and nothing after them.
#include "sleeping.h"

static void cfl_check(void) { MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD); }

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= atoi(argv[1]); ++step) {
    lastin_step(step);
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    nap(25000);
    cfl_check();
  }
  MPI_Finalize();
}
