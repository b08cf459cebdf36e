#include <lastin/regions.h>
#include "spinning.h"

int main(void) {
  start();
  for (int s = 1; s <= 205; s++) {
    lastin_step(s);
    WORK(10 * jitter());
    halo();
    for (int i = 0; i < (s % 10 ? 20 : 50); i++) { /* Each tenth step needs more sub-cycles. */
      WORK(0.3 * jitter());
      if (CONTROL)
        global_sum();
      else
        halo();
    }
    WORK(2 * jitter());
    global_sum();
  }
  MPI_Finalize();
}
