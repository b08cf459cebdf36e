/* Steps of WORK_US of sleep. Every `argv[1]`th also has output, in which rank `argv[2]` sleeps for
 * 150 ms, or all ranks if that is -1. Builds with different WORK_US stand for coupled models.
 * The first `argv[3]` steps, if that is given, are three times as long. */
#include <lastin/regions.h>
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

#ifndef WORK_US
#define WORK_US 1000
#endif

static volatile int written;

static void __attribute__((noinline)) write_history(void) {
  usleep(150000);
  ++written;
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int every = atoi(argv[1]);
  const int writer = atoi(argv[2]);
  const int slow_steps = argc > 3 ? atoi(argv[3]) : 0;
  for (int step = 1; step <= 100; ++step) {
    lastin_step(step);
    usleep(step <= slow_steps ? 3 * WORK_US : WORK_US);
    double value = 1;
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    if (step % every != 0) continue;
    if (writer < 0 || writer == rank) write_history();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
