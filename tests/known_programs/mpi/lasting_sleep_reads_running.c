#include "routines.h"

ROUTINE void write_log(void) { usleep(25000); }  // Stands for a file system that has become slow.

int main(int argc, char** argv) {
  const int apart = CONTROL ? 5 : 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 220; ++step) {
    compute(20);
    if (rank == 1 && step >= 100 && step < 100 + 20 * apart && step % apart == 0) write_log();
    halo(MPI_COMM_WORLD);
    compute(2);
    cfl_check();
  }
  MPI_Finalize();
}
