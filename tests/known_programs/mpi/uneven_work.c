// uneven_work HOW STEPS: work that some steps or some ranks have beyond the others.
#include <string.h>

#include "naps.h"

static void halo(void) { swap_with(rank ^ 1); }

// Of all ranks, with an exchange of its own.
static void radiation(int step) {
  lastin_step(step);
  nap(32000);
  halo();
  if (step % 5 == 0) {
    nap(24000);
    halo();
  }
  nap(4000);
}

// Rank 2 has eight for four.
static void blocks(int step) {
  lastin_step(step);
  for (int block = 0; block < (rank == 2 ? 8 : 4); ++block) {
    nap(3000);
    swap_with(rank);
  }
  nap(2000);
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= atoi(argv[2]); ++step) {
    if (strcmp(argv[1], "radiation") == 0) radiation(step);
    if (strcmp(argv[1], "blocks") == 0) blocks(step);
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
