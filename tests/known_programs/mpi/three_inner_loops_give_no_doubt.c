#include "spinning.h"

int main(void) {
  start();
  global_sum();
  for (int s = 1; s <= 240; s++) {
    for (int i = 0; i < 40; i++) { /* the ice's solver */
      WORK(0.1);
      global_sum();
    }
    for (int i = 0; i < 6 + s % 3; i++) { /* the free surface's */
      WORK(0.6);
      global_sum();
    }
    WORK(6);
    halo();
    for (int i = 0; i < (CONTROL ? 1 : 6); i++) { /* one for each tracer */
      WORK(0.45);
      global_sum();
    }
  }
  MPI_Finalize();
}
