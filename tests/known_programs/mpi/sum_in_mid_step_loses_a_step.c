#include "spinning.h"

int main(void) {
  start();
  global_sum();
  for (int s = 1; s <= 120; s++) {
    WORK(3 * jitter() + (s == 60 && rank == 2 ? 50 : 0));
    if (!CONTROL) global_sum(); /* the check of the new velocities */
    WORK(4 * jitter());
    halo();
    WORK(3 * jitter());
    halo();
    if (CONTROL) global_sum();
  }
  MPI_Finalize();
}
