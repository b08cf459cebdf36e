// Ranks 0-1 are a small ice model with steps of 25 ms, and ranks 2-4 the ocean, with steps of 100
// ms. They are coupled every 80 ocean steps. Rank 3 is 1 s late in the ocean's step 120.
#include "sleeping.h"

static void ice_step(MPI_Comm ice) {
  nap(25000);
  MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, ice);
}
static void ocean_step(MPI_Comm ocean, int late) {
  nap(late ? 1100000 : 100000);
  MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_MAX, ocean);
}

int main(int argc, char** argv) {
  INIT();
  MPI_Comm own;
  MPI_Comm_split(MPI_COMM_WORLD, rank >= 2, rank, &own);
  MPI_Comm_set_name(own, rank >= 2 ? "ocean" : "ice");
  say("loop");
  for (int step = 1; step <= atoi(argv[1]); ++step) {
    if (rank >= 2)
      ocean_step(own, step == 120 && rank == 3);
    else
      for (int i = 0; i < 4; ++i) ice_step(own);
    if (step % 80 == 0) MPI_Bcast(&one, 1, MPI_INT, 2, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
