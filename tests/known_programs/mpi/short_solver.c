// After long work, which the control lacks, a solver makes four short iterations.
#include "naps.h"

static void compute(void) {
  for (const double end = MPI_Wtime() + 200e-6; MPI_Wtime() < end;) {
  }
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= (CONTROL ? 5000 : 60); ++step) {
    lastin_step(step);
    if (!CONTROL) nap(250000);
    sum_over(MPI_COMM_WORLD);  // Before the solver.
    for (int i = 0; i < 4; ++i) {
      compute();
      swap_with(rank);           // It only ends the op.
      sum_over(MPI_COMM_WORLD);  // In the solver.
    }
  }
  MPI_Finalize();
}
