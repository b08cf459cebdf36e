#include <lastin/regions.h>
#include "spinning.h"

int main(void) {
  start();
  for (int s = 1; s <= 300; s++) {
    lastin_step(s);
    WORK(5 * jitter());
    if (s > 30 && s % 20 == 1 && rank == 2) usleep(10000);
    halo();
    if (s % (CONTROL ? 4 : 2) == 0) {
      WORK(15 * jitter()); /* sea ice */
      halo();
    }
    WORK(2);
    global_sum();
  }
  MPI_Finalize();
}
