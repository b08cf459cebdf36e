#include <lastin/regions.h>
#include "spinning.h"

int main(void) {
  start();
  double pace = (double[]){1, 1.02, 0.97, 0.99}[rank];
  for (int s = 1; s <= 500; s++) {
    lastin_step(s);
    WORK(3 * pace);
    halo();
    if (s % 3 == 0) {
      WORK(10 * pace); /* radiation, on all ranks */
      halo();
    }
    for (int i = 0; i < (CONTROL ? 3 : 40); i++) {
      WORK((CONTROL ? 1.3 : 0.1) * pace * (0.96 + 0.08 * drand48()));
      halo();
    }
    if (s % 3 == 0) {
      WORK(1 * pace); /* diagnostics */
      global_sum();
    }
    WORK(3 * pace);
    global_sum();
  }
  MPI_Finalize();
}
