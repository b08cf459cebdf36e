#include "spinning.h"

static int s;

static void barotropic(void) {
  for (int i = 0; i < 10; i++) {
    WORK(jitter());
    halo();
  }
}

static void sea_ice(void) {
  for (int i = 0; i < 10; i++) {
    WORK(0.6 * jitter() + (s == 50 && rank == 1 ? 2 : 0));
    halo();
  }
}

static void step(void) {
  barotropic();
  if (!CONTROL) sea_ice();
}

int main(void) {
  start();
  for (s = 1; s <= 100; s++) {
    step();
    if (CONTROL) sea_ice();
    global_sum();
  }
  MPI_Finalize();
}
