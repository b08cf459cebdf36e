/* one_long_op CASE: each step is one op of several routines, and in every 10th one is late. */
#include <mpi.h>
#include <string.h>
#include <time.h>

#include "step_clocks.h"

#define ROUTINE static __attribute__((noipa, optimize("no-optimize-sibling-calls"))) void

static double cpu_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return 1e3 * now.tv_sec + 1e-6 * now.tv_nsec;
}

/* It seldom reads the clock, since at most sites no sample is taken in that system call. */
ROUTINE spin(int ms) {
  for (const double end = cpu_ms() + ms; cpu_ms() < end;) {
    for (volatile int i = 0; i < 100000; ++i) continue;
  }
}

ROUTINE refine(int ms) { spin(ms); }
ROUTINE radiation(int ms) { spin(ms); }
ROUTINE physics(int ms) { spin(ms); }
ROUTINE dynamics(int ms) { spin(ms); }

/* It has an op of its own, which is a little longer each time, and so is overdue at its end. */
ROUTINE write_output(int step) {
  MPI_Barrier(MPI_COMM_WORLD);
  refine(250);
  dynamics(10 + step / 2);
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  enum { kSteps = 101 };
  start_clocks(kSteps);
  for (int step = 0; step < kSteps; ++step) {
    const int late = rank == 1 && step >= 30 && step % 10 == 0;
    if (IS("radiation")) {
      if (step % 5 == 0) radiation(16);
      physics(3);
      dynamics(late ? 25 : 1);
    } else if (IS("output")) {
      physics(2);
      if (step > 0 && step % 10 == 0) write_output(step);
    } else if (IS("unlike_ranks")) {
      /* Rank 1 is late in the routine that its peer runs in every step. */
      if (rank == 1) physics(30);
      dynamics(rank == 0 ? 30 : late ? 20 : 0);
    } else {
      if (late && IS("first")) refine(40);
      physics(25);
      if (late && IS("middle")) refine(60);
      dynamics(late && IS("last") ? 45 : 25);
    }
    mark(step, kArrived);
    MPI_Barrier(MPI_COMM_WORLD);
    mark(step, kLeft);
  }
  write_clocks(rank, kSteps);
  return MPI_Finalize();
}
