#include "spinning.h"

int main(int argc, char** argv) {
  start();
  for (int s = 1; s <= 100; s++) {
    halo();
    WORK(8); /* advection, the same in both runs */
    halo();
    WORK(3);
    if (CONTROL)
      MPI_Bcast(in, 1, MPI_DOUBLE, 0, comm);
    else
      halo();
    WORK(atof(argv[1])); /* mixing: CHANGES */
    halo();
    WORK(1);
    halo();
    global_sum();
  }
  MPI_Finalize();
}
