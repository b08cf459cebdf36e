// Twenty marked steps with a solver. In steps 10 and 20 it needs 30,000 iterations in place of 200.
#include "sleeping.h"

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 20; ++step) {
    lastin_step(step);
    nap(20000);
    for (int i = 0; i < (step % 10 ? 200 : 30000); ++i) {
      if (i == 28000) say(step == 10 ? "late in step 10" : "late in step 20");
      nap(200);
      MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    }
  }
  MPI_Finalize();
}
