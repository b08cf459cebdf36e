/* model SET_UP_SECONDS STEPS: reads its input, then takes steps of 2 ms. Rank 0 prints when the
 * loop began. */
#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  double x = 1, y;
  struct timespec began;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  sleep(atoi(argv[1]));
  MPI_Barrier(MPI_COMM_WORLD);
  clock_gettime(CLOCK_REALTIME, &began);
  for (long step = 1; step <= atol(argv[2]); ++step) {
    lastin_step(step);
    usleep(2000);
    MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  if (rank == 0) printf("%f\n", began.tv_sec + began.tv_nsec * 1e-9);
  MPI_Finalize();
}
