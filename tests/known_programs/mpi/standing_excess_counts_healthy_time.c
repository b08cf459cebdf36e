#include "spinning.h"

int main(void) {
  double worked = 0;
  start();
  for (int s = 1; s <= 900; s++) {
    double began = now();
    WORK((rank == 2 && s > (CONTROL ? 0 : 650) ? (CONTROL ? 12 : 30) : 5) *
         jitter()); /* Rank 2 turns slow late in the run. */
    worked += now() - began;
    halo();
    global_sum();
  }
  printf("%d %f\n", rank, worked);
  MPI_Finalize();
}
