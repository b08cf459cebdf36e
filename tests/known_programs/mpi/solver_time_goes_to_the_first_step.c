#include <lastin/regions.h>
#include "spinning.h"

int main(void) {
  double solver = 0;
  start();
  global_sum();
  for (int s = 1; s <= 40; s++) {
    lastin_step(s);
    WORK(30 * jitter()); /* dynamics */
    halo();
    if (CONTROL) global_sum(); /* Then the solver's first generation does not hold the dynamics. */
    for (int i = 0; i < 12; i++) {
      double began = now();
      WORK(0.8 * jitter());
      solver += now() - began;
      halo(); /* SOLVER */
      WORK(0.02);
      global_sum();
    }
    WORK(1);
    global_sum();
  }
  if (rank == 0) printf("%f\n", solver);
  MPI_Finalize();
}
