/* model FIRST LAST ZERO: takes steps FIRST to LAST. With ZERO, each job first marks its initial
 * diagnostics as step 0. */
#include <lastin/regions.h>
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

static void take(long step) {
  double x = 1, y;
  lastin_step(step);
  usleep(2000);
  MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (atoi(argv[3])) take(0);
  for (long step = atol(argv[1]); step <= atol(argv[2]); ++step) take(step);
  MPI_Finalize();
}
