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
  if (CONTROL) halo();
}

// Ranks 0 and 4 each write fields that they have gathered.
static void writers(int step) {
  lastin_step(step);
  nap(5000);
  halo();
  if (step % 5 == 0) {
    if (rank % 4 != 0) {
      if (rank % 4 == 1) MPI_Send(&one, 1, MPI_INT, rank - 1, 9, MPI_COMM_WORLD);
    } else {
      MPI_Recv(&sum, 1, MPI_INT, rank + 1, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      nap(40000);
    }
  }
  if (CONTROL) halo();
}

// Rank 2 has eight for four.
static void blocks(int step) {
  lastin_step(step);
  for (int block = 0; block < (rank == 2 && !CONTROL ? 8 : 4); ++block) {
    nap(rank == 2 && CONTROL ? 6000 : 3000);
    swap_with(rank);
  }
  nap(2000);
}

// The step's sum lies in the midst of its work.
static void diagnostics(int step) {
  if (CONTROL) lastin_step(step);
  nap(20000);
  sum_over(MPI_COMM_WORLD);
  for (int i = 0; i < 3; ++i) {
    nap(6000);
    halo();
  }
  if (step % 10 == 0) {
    nap(4000);
    sum_over(MPI_COMM_WORLD);
  }
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= atoi(argv[2]); ++step) {
    if (strcmp(argv[1], "diagnostics") == 0) {
      diagnostics(step);
    } else {
      if (strcmp(argv[1], "radiation") == 0) radiation(step);
      if (strcmp(argv[1], "writers") == 0) writers(step);
      if (strcmp(argv[1], "blocks") == 0) blocks(step);
      sum_over(MPI_COMM_WORLD);
    }
  }
  MPI_Finalize();
}
