#include <lastin/regions.h>
#include "spinning.h"

int main(void) {
  double worked = 0;
  start();
  for (int s = 1; s <= 205; s++) {
    lastin_step(s);
    WORK(3 * jitter());
    global_sum();
    for (int i = 0; i < (s % 10 || CONTROL ? 10 : 110); i++) {
      WORK(0.3 * jitter()); /* the product */
      halo();
      double began = now();
      WORK(0.01);
      worked += now() - began;
      global_sum(); /* TINY */
    }
  }
  if (rank == 0) printf("%f\n", worked);
  MPI_Finalize();
}
