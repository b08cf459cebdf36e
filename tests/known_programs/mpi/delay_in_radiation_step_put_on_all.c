#include "routines.h"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 400; ++step) {
    compute(5);
    halo(MPI_COMM_WORLD);
    compute(3);
    // Radiation in every second step, or in the control in all.
    if (CONTROL || step % 2 == 1) compute(20);
    if (rank == 0 && step % 40 == 20) usleep(25000);  // Output.
    if (rank == 2 && step > 80 && step % 40 == 1) compute(10);
    cfl_check();
  }
  MPI_Finalize();
}
