#include <lastin/regions.h>
#include "spinning.h"

int main(int argc, char** argv) {
  start();
  double part = CONTROL ? 1 : 0.1, began = now();
  for (int s = 1; s <= 500; s++) {
    double pace = rank == 2 && s > 300 ? atof(argv[1]) : 1; /* Its core slows down. */
    lastin_step(s);
    WORK(1 * jitter() * pace);
    global_sum();
    for (int i = 0; i < (CONTROL ? 5 : 50); i++) {
      WORK(part * jitter() * pace);
      halo();
      WORK(part * jitter() * pace);
      global_sum();
    }
  }
  if (rank == 0) printf("%f\n", now() - began);
  MPI_Finalize();
}
