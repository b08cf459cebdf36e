/* A small model whose calls lie five functions deep, with names that are alike but for a line.
 * Rank 1 has more work, and is blocked in step 70. Step 40 has a long solve. Steps count from 1. */
#include <lastin/regions.h>
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

enum { kLongSolveStep = 40, kBlockedStep = 70, kBlockedUs = 400000 };

static int rank, ranks, step;

#define ROUTINE static __attribute__((noinline, optimize("no-optimize-sibling-calls"))) void

ROUTINE compute(double length_s) {
  for (const double end_s = MPI_Wtime() + length_s; MPI_Wtime() < end_s;) continue;
}

ROUTINE exchange_halo_two_dimensional(void) {
  double out = rank, in = 0;
  MPI_Sendrecv(&out, 1, MPI_DOUBLE, (rank + 1) % ranks, 0, &in, 1, MPI_DOUBLE,
               (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

ROUTINE reduce_over_all_tiles(void) {
  double value = rank;
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
}

ROUTINE flush_history_file(void) { usleep(kBlockedUs); }

ROUTINE write_history_fields(void) {
  if (step == kBlockedStep && rank == 1) flush_history_file();
}

ROUTINE advect_tracers_on_tile(void) {
  compute(rank == 1 ? 1.5e-3 : 1e-3);
  exchange_halo_two_dimensional();
  compute(2e-4);
  write_history_fields();
  reduce_over_all_tiles();
}

ROUTINE advect_tracers(void) { advect_tracers_on_tile(); }

ROUTINE conjugate_gradient_on_tile(void) {
  compute(5e-5);
  exchange_halo_two_dimensional();
  reduce_over_all_tiles();
}

ROUTINE solve_free_surface(void) {
  for (int left = step == kLongSolveStep ? 300 : 12; left > 0; left--) conjugate_gradient_on_tile();
}

ROUTINE baroclinic_time_step(void) {
  advect_tracers();
  solve_free_surface();
}

ROUTINE ocean_model_run(int steps) {
  for (step = 1; step <= steps; step++) {
    lastin_step(step);
    baroclinic_time_step();
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  ocean_model_run(atoi(argv[1]));
  MPI_Finalize();
}
