// Each rank iterates by itself in a loop whose turns wait for nobody. In every 20th step rank 1
// takes 60 turns for 20. A halo exchange follows, which the control leaves out.
#include "naps.h"

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 125; ++step) {
    lastin_step(step);
    for (int turn = 0; turn < (rank == 1 && step % 20 == 0 ? 60 : 20); ++turn) {
      nap(500);
      swap_with(rank);
    }
    if (!CONTROL) swap_with(rank ^ 1);
    nap(2000);
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
