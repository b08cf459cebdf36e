#include <lastin/regions.h>
#include "spinning.h"

static void swap(int side) {
  int up = (rank + 1) % size, down = (rank + size - 1) % size;
  MPI_Sendrecv(out, 1, MPI_DOUBLE, side % 2 ? up : down, side, in, 1, MPI_DOUBLE,
               side % 2 ? down : up, side, comm, MPI_STATUS_IGNORE);
}

static void exchange(void) {
  if (CONTROL) swap(0);
  for (int side = CONTROL; side < 4; side++) swap(side);
}

int main(void) {
  start();
  global_sum();
  for (int s = 1; s <= 200; s++) { /* All steps are alike, and so are all ranks. */
    lastin_step(s);
    WORK(3 * jitter());
    exchange();
    for (int i = 0; i < 20; i++) {
      WORK(0.5 * jitter());
      exchange();
    }
    global_sum();
  }
  MPI_Finalize();
}
