// restarted_model FIRST STEPS WORK_US ITERATION_US: each step has physics, five iterations of a
// solver and a check. With -DMARKS it marks its steps, from FIRST on.
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
#ifdef MARKS
#include <lastin/regions.h>
#endif

static double mine = 1;
static double all;

__attribute__((noinline)) static void solve(long iteration_us) {
  static volatile int iterations = 5;  // Or the loop is unrolled.
  for (int i = 0; i < iterations; ++i) {
    if (iteration_us > 0) usleep(iteration_us);
    MPI_Allreduce(&mine, &all, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
}

__attribute__((noinline)) static void cfl_check(void) {
  MPI_Allreduce(&mine, &all, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  all = 0;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const long first = atol(argv[1]);
  for (long step = first; step < first + atol(argv[2]); ++step) {
#ifdef MARKS
    lastin_step(step);
#endif
    usleep(atol(argv[3]));
    solve(atol(argv[4]));
    usleep(atol(argv[3]) / 4);
    cfl_check();
  }
  MPI_Finalize();
  return 0;
}
