#include <lastin/regions.h>

#include "routines.h"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 2700; ++step) {
#ifdef CAN_MARK
    if (getenv("MODEL_MARKS_STEPS")) lastin_step(step);  // Off in this run.
#endif
    compute(5);
    halo(MPI_COMM_WORLD);
    compute(rank == 1 && step > 1700 ? 11 : 3);
    cfl_check();
  }
  MPI_Finalize();
}
