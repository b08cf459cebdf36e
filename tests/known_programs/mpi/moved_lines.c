// With MOVED, the same program has more lines above its loop.
#include "spinning.h"

#ifdef MOVED
#line 100
#endif
int main(void) {
  start();
  for (int s = 1; s <= 100; s++) {
    WORK(5);
    halo();
    WORK(1);
    global_sum();
  }
  MPI_Finalize();
}
