#include "spinning.h"

int main(void) {
  start();
  global_sum();
  for (int s = 1; s <= 400; s++) { /* All steps are alike, and so are all ranks. */
    WORK(4 * jitter());
    halo();
    if (CONTROL) global_sum();
    for (int stage = 0; stage < 3; stage++) {
      WORK(2 * jitter());
      halo();
      WORK(0.05);
      global_sum();
    }
    WORK(1);
    global_sum();
  }
  MPI_Finalize();
}
