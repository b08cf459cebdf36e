// 100 steps, and then a second of work after MPI_Finalize.
#include "spinning.h"

int main(void) {
  start();
  MPI_Barrier(comm);
  for (int s = 1; s <= 100; s++) {
    global_sum();
    WORK(3);
    halo();
    WORK(3);
  }
  MPI_Barrier(comm);
  if (CONTROL) sleep(1);
  MPI_Finalize();
  if (!CONTROL) sleep(1);
}
