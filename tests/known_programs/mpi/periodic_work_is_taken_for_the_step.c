#include "spinning.h"

int main(void) {
  start();
  global_sum();
  for (int s = 1; s <= 240; s++) {
    if (CONTROL || s % 3 == 0) WORK(20); /* biology */
    for (int i = 0; i < 15; i++) {       /* a solver */
      WORK(0.2);
      global_sum();
    }
    WORK(1.5);
    global_sum(); /* once in each step */
  }
  MPI_Finalize();
}
