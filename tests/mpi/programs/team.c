// In some steps, the last rank's second OpenMP thread is late, and its first waits for it.
//
//   team regions|plain compute|sleep STEPS DELAY_MS EVERY
#include <lastin/regions.h>
#include <mpi.h>
#include <omp.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "step_clocks.h"

#define KEPT __attribute__((noinline))

enum { kFirstDelay = 20 };

static int regions;
static int sleeps;
static double delay_s;

static inline __attribute__((always_inline)) void spin_for(double seconds) {
  for (const double until_s = omp_get_wtime() + seconds; omp_get_wtime() < until_s;) continue;
}

KEPT void advect(void) { spin_for(0.001); }

KEPT void biology(int late) {
  if (late && sleeps) usleep((useconds_t)(delay_s * 1e6));
  spin_for(0.001 + (late && !sleeps ? delay_s : 0));
}

int main(int argc, char** argv) {
  int rank = 0;
  int ranks = 0;
  int threading = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threading);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  regions = strcmp(argv[1], "regions") == 0;
  sleeps = strcmp(argv[2], "sleep") == 0;
  const long steps = strtol(argv[3], NULL, 10);
  delay_s = strtod(argv[4], NULL) / 1000;
  const long every = strtol(argv[5], NULL, 10);
  start_clocks(steps);
  for (long step = 0; step < steps; ++step) {
    const int late = rank == ranks - 1 && step >= kFirstDelay && (step - kFirstDelay) % every == 0;
    if (regions) lastin_region_begin("step");
#pragma omp parallel num_threads(2)
    {
      const int first = omp_get_thread_num() == 0;
      if (regions) lastin_region_begin(first ? "transport" : "plankton");
      if (!first) mark(step, kSecondBegan);
      first ? advect() : biology(late);
      mark(step, first ? kFirstEnded : kSecondEnded);
      if (regions) lastin_region_end();
    }
    if (regions) lastin_region_end();
    mark(step, kArrived);
    MPI_Barrier(MPI_COMM_WORLD);
    mark(step, kLeft);
  }
  MPI_Finalize();
  write_clocks(rank, steps);
  return 0;
}
