// In every fifth step, the last rank's second OpenMP thread is late, and its first waits for it.
//
//   team regions|plain compute|sleep STEPS
#include <lastin/regions.h>
#include <mpi.h>
#include <omp.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define KEPT __attribute__((noinline))

enum { kFirstDelay = 20, kDelayEvery = 5 };

static int regions;
static int sleeps;

static inline __attribute__((always_inline)) void spin_for(double seconds) {
  for (const double until_s = omp_get_wtime() + seconds; omp_get_wtime() < until_s;) continue;
}

KEPT void advect(void) { spin_for(0.001); }

KEPT void biology(int late) {
  if (late && sleeps) usleep(20000);
  spin_for(late && !sleeps ? 0.021 : 0.001);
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
  for (long step = 0; step < strtol(argv[3], NULL, 10); ++step) {
    const int late = rank == ranks - 1 && step >= kFirstDelay && step % kDelayEvery == 0;
    if (regions) lastin_region_begin("step");
#pragma omp parallel num_threads(2)
    {
      if (regions) lastin_region_begin(omp_get_thread_num() == 0 ? "transport" : "plankton");
      omp_get_thread_num() == 0 ? advect() : biology(late);
      if (regions) lastin_region_end();
    }
    if (regions) lastin_region_end();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
  return 0;
}
