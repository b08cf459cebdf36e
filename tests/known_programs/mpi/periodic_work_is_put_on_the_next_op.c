#include "spinning.h"

int main(void) {
  start();
  for (int s = 1; s <= 400; s++) {
    if (!CONTROL && s % 10 == 0) MPI_Bcast(in, 1, MPI_DOUBLE, 0, comm); /* new forcing */
    if (s % 4 == 0) {
      WORK(20 * jitter()); /* radiation */
      halo();
    }
    WORK(0.5 * jitter());
    halo(); /* INNOCENT */
    WORK(5 * jitter());
    global_sum();
  }
  MPI_Finalize();
}
