// A grid of two rows exchanges halos, and makes sums only within a row. In every 20th step the
// second row loses 100 ms. The control's set-up has ten sums of the world, and not three.
#include "naps.h"

int main(int argc, char** argv) {
  INIT();
  MPI_Comm row;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &row);
  for (int i = 0; i < (CONTROL ? 10 : 3); ++i) sum_over(MPI_COMM_WORLD);
  for (int step = 1; step <= 125; ++step) {
    lastin_step(step);
    nap(rank >= 2 && step % 20 == 0 ? 110000 : 10000);
    swap_with(rank ^ 2);
    nap(5000);
    sum_over(row);
  }
  MPI_Finalize();
}
