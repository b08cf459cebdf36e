#include "routines.h"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm other;
  MPI_Comm_dup(MPI_COMM_WORLD, &other);
  for (int step = 1; step <= 100; ++step) {
    compute(5);
    halo(MPI_COMM_WORLD);
    if (step == 40 &&
        rank == 1) {  // Only this rank meets an error, and waits for the others to stop.
      fclose(fopen("hung", "w"));
      MPI_Barrier(CONTROL ? other : MPI_COMM_WORLD);
    }
    cfl_check();
  }
  MPI_Finalize();
}
