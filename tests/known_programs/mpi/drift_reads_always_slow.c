// An op of all ranks takes 2 ms for three seconds, and then grows to 8 ms.
#include "spinning.h"

int main(void) {
  start();
  for (int s = 1; s <= 1800; s++) {
    lastin_step(s);
    WORK((2 + (s > 1000 ? 6.0 * (s - 1000) / 800 : 0)) * jitter());
    halo();
    WORK(1);
    global_sum();
  }
  MPI_Finalize();
}
