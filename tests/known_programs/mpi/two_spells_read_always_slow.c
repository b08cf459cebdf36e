#include "routines.h"

int main(int argc, char** argv) {
  const int length = CONTROL ? 20 : 100;  // A short spell never becomes the usual step.
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int slow_steps = 0;
  for (int step = 1; step <= 2000; ++step) {
    const int spell =
        (step > 200 && step <= 200 + length) || (step > 1700 && step <= 1700 + length);
    compute(4);
    halo(MPI_COMM_WORLD);
    const double began = now_ms();
    compute(rank == 1 && spell ? 5 : 2);
    slow_steps += now_ms() - began > 2.1;
    cfl_check();
  }
  if (rank == 1) fprintf(fopen("truth", "w"), "%d\n", slow_steps);
  MPI_Finalize();
}
