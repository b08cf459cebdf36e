/* one_long_op CASE: each step is one op of several routines, and in every 10th one is late. */
#include <mpi.h>
#include <string.h>
#include <time.h>

#define ROUTINE static __attribute__((noipa, optimize("no-optimize-sibling-calls"))) void

static double cpu_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return 1e3 * now.tv_sec + 1e-6 * now.tv_nsec;
}

ROUTINE spin(int ms) {
  for (const double end = cpu_ms() + ms; cpu_ms() < end;) {
    for (volatile int i = 0; i < 5000; ++i) continue;
  }
}

ROUTINE refine(int ms) { spin(ms); }
ROUTINE radiation(int ms) { spin(ms); }
ROUTINE physics(int ms) { spin(ms); }
ROUTINE dynamics(int ms) { spin(ms); }

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step <= 70; ++step) {
    const int late = rank == 1 && step >= 30 && step % 10 == 0;
    if (IS("radiation")) {
      if (step % 5 == 0) radiation(16);
      physics(3);
      dynamics(late ? 25 : 1);
    } else {
      if (late && IS("first")) refine(40);
      physics(25);
      if (late && IS("middle")) refine(60);
      dynamics(late && IS("last") ? 45 : 25);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
