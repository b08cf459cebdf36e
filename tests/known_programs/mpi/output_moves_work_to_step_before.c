#include "routines.h"

int main(int argc, char** argv) {
  static double ends[201];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  ends[0] = now_ms();
  for (int step = 1; step <= 200; ++step) {
    compute(10);
    halo(MPI_COMM_WORLD);
    compute(5);
    if (step % 40 == 20) {  // Output, with one barrier.
      if (rank == 0) usleep(60000);
      if (!CONTROL) MPI_Barrier(MPI_COMM_WORLD);
    }
    cfl_check();
    ends[step] = now_ms();
  }
  if (rank == 0) {
    FILE* log = fopen("truth", "w");
    for (int step = 1; step <= 200; ++step) fprintf(log, "%f\n", ends[step] - ends[step - 1]);
    fclose(log);
  }
  MPI_Finalize();
}
