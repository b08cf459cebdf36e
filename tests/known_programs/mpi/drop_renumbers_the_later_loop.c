// A spin-up loop of 10 s, and then 800 steps. Rank 1 is 1 s late in step 700.
#include "sleeping.h"

static void residual(void) { MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD); }
static void cfl_check(void) { MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD); }

int main(int argc, char** argv) {
  INIT();
  for (int turn = 1; turn <= 400; ++turn) {
    if (rank == 0) printf("spin-up %d\n", turn), fflush(stdout);
    nap(25000);
    residual();
  }
  for (int step = 1; step <= 800; ++step) {
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    nap(step == 700 && rank == 1 ? 1000000 : 25000);
    cfl_check();
  }
  MPI_Finalize();
}
