// Steps 40 to 60, or in the control only step 50, make a sum before the one that all steps make.
// Rank 1 is late in step 50.
#include "naps.h"

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 100; ++step) {
    nap(rank == 1 && step == 50 ? 520000 : 20000);
    swap_with(rank ^ 1);
    if (CONTROL ? step == 50 : step >= 40 && step <= 60) sum_over(MPI_COMM_WORLD);
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
