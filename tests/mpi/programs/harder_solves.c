/* 400 steps of physics and a solver, which needs 6 iterations where 2 did from step 201 on. Each
 * sleeps for a millisecond. Rank 1's physics is 50 ms late in every 100th step. */
#include <lastin/regions.h>
#include <mpi.h>
#include <unistd.h>

int main(void) {
  int rank;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 400; ++step) {
    lastin_step(step);
    usleep(rank == 1 && step % 100 == 0 ? 51000 : 1000);
    MPI_Barrier(MPI_COMM_WORLD);
    lastin_region_begin("solver");
    for (int left = step > 200 ? 6 : 2; left > 0; --left) {
      double residual = 1;
      usleep(1000);
      MPI_Allreduce(MPI_IN_PLACE, &residual, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    }
    lastin_region_end();
  }
  return MPI_Finalize();
}
