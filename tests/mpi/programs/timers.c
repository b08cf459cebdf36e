/* A model whose own timers mark the regions, so that all region calls are made from two lines. */
#include <mpi.h>
#include <unistd.h>

#include "lastin/regions.h"

static volatile int open_timers;

__attribute__((noinline)) static void timer_on(const char* name) {
  lastin_region_begin(name);
  ++open_timers;
}

__attribute__((noinline)) static void timer_off(void) {
  lastin_region_end();
  --open_timers;
}

__attribute__((noinline)) static void halo(void) {
  timer_on("halo");
  MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
  timer_off();
  open_timers += 0;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 100; ++step) {
    timer_on("dynamics");
    for (int sweep = 0; sweep < 4; ++sweep) halo();
    usleep(3000);
    halo();
    timer_off();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
