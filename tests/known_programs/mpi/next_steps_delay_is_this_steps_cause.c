#include <lastin/regions.h>
#include "spinning.h"

void daily_means(double ms) { WORK(ms); }
void read_forcing(double ms) { usleep(ms * 1e3); }

int main(void) {
  start();
  for (int s = 1; s <= 125; s++) {
    lastin_step(s);
    if (s > 30 && s % 10 == (CONTROL ? 3 : 1) && rank == 0) read_forcing(80); /* A day begins, */
    WORK(4 * jitter());
    halo();
    WORK(4 * jitter());
    global_sum();
    if (s % 10 == 0) daily_means(20); /* and ends. */
  }
  MPI_Finalize();
}
