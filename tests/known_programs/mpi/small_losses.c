// A step has ten ops of 0.5 ms. In each 40th, all ranks need 0.4 ms more for every one.
#include "spinning.h"

#define OP(ms) \
  WORK(ms);    \
  halo()

int main(void) {
  start();
  for (int s = 1; s <= 405; s++) {
    const double more = s % 40 == 0 ? 0.4 : 0;
    lastin_step(s);
    OP(0.5 + (CONTROL ? 10 : 1) * more);
    OP(0.5 + !CONTROL * more);
    OP(0.5 + !CONTROL * more);
    OP(0.5 + !CONTROL * more);
    OP(0.5 + !CONTROL * more);
    OP(0.5 + !CONTROL * more);
    OP(0.5 + !CONTROL * more);
    OP(0.5 + !CONTROL * more);
    OP(0.5 + !CONTROL * more);
    OP(0.5 + !CONTROL * more);
    global_sum();
  }
  MPI_Finalize();
}
