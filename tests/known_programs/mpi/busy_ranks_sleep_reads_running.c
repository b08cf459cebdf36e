#include "spinning.h"

void sea_ice(double ms) { WORK(ms); }
void write_log(double ms) { usleep(ms * 1e3); }

int main(void) {
  start();
  for (int s = 1; s <= 105; s++) {
    sea_ice((CONTROL || rank == 1 ? 30 : 10) * jitter()); /* Rank 1 has the ice, in every step. */
    if (s > 25 && s % 10 == 0 && rank == 1) write_log(15);
    halo();
    WORK(1);
    global_sum();
  }
  MPI_Finalize();
}
