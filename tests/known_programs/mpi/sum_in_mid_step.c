/* 60 marked steps with a sum in their middle. Rank 1 loses 0.5 s behind the sum of step 40, and all
 * lose 0.7 s ahead of that of step 41. */
#include <lastin/regions.h>
#include <mpi.h>
#include <unistd.h>

int main(int argc, char** argv) {
  double x = 1, y;
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 60; ++step) {
    lastin_step(step);
    usleep(step == 41 && !CONTROL ? 700000 : 2000);
    MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    usleep(step == 40 && rank == 1 ? 500000 : 2000);
  }
  MPI_Finalize();
}
