// Sea ice runs in each second step, and radiation, which the control lacks, in each third. In some
// steps that have neither, rank 1 loses 30 ms.
#include "naps.h"

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 110; ++step) {
    lastin_step(step);
    nap(rank == 1 && step > 40 && step % 12 == 1 ? 40000 : 10000);
    swap_with(rank ^ 1);
    if (step % 2 == 0) nap(60000), swap_with(rank ^ 1);
    if (step % 3 == 0 && !CONTROL) nap(40000), swap_with(rank ^ 1);
    nap(5000);
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
