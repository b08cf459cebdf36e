// In every tenth step all ranks write 100 fields with a halo after each, and rank 2 is slow at it.
// In every other output, rank 5 is late once. The control writes ten fields in the same time.
#include "naps.h"

static void output(int step) {
  for (int field = 0; field < (CONTROL ? 10 : 100); ++field) {
    nap((rank == 2 ? 1300L : 300L) * (CONTROL ? 10 : 1));
    if (rank == 5 && field == 50 && step % 20 == 0) nap(8000);
    MPI_Sendrecv(&one, 1, MPI_INT, (rank + 1) % size, 0, &sum, 1, MPI_INT, (rank + size - 1) % size,
                 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 200; ++step) {
    lastin_step(step);
    nap(10000);
    swap_with(rank ^ 1);
    if (step > 20 && step % 10 == 0) output(step);
    nap(5000);
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
