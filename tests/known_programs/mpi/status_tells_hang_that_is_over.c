// Forty steps a second. In step 100, rank 1 writes a restart file for 6 s.
#include "sleeping.h"

static void write_restart(void) { nap(6000000); }

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 2000; ++step) {
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    nap(25000);
    if (step == 100 && rank == 1) write_restart();
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
