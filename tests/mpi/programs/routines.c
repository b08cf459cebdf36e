/* A small model with timers of its own, which rank 0 prints in seconds. Its routines share one halo
 * exchange and one packing routine. Rank 1 has more work in `output`, which runs in every tenth
 * step. The argument is how many times as long `mix` takes. */
#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#define ROUTINE static __attribute__((noipa, optimize("no-optimize-sibling-calls"))) void
#define TIMED(routine)                    \
  do {                                    \
    const double begin_s = MPI_Wtime();   \
    routine();                            \
    routine##_s += MPI_Wtime() - begin_s; \
  } while (0)

static int rank, ranks, mix_factor;
static double dynamics_s, tracers_s, mix_s, output_s;

ROUTINE compute(double length_ms) {
  for (const double end_s = MPI_Wtime() + length_ms / 1e3; MPI_Wtime() < end_s;) continue;
}

ROUTINE halo(void) {
  double out = rank, in = 0;
  MPI_Request request;
  MPI_Irecv(&in, 1, MPI_DOUBLE, (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, &request);
  MPI_Send(&out, 1, MPI_DOUBLE, (rank + 1) % ranks, 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

ROUTINE pack(double length_ms) {
  halo();
  compute(length_ms);
  halo();
}

ROUTINE dynamics(void) {
  for (volatile int sweep = 0; sweep <= 4; ++sweep) {
    if (sweep > 0) compute(1);
    halo();
  }
}

ROUTINE mix(void) {
  halo();
  compute(2 * mix_factor);
  halo();
}

ROUTINE tracers(void) {
  pack(1);
  lastin_region_begin("vertical");
  TIMED(mix);
  lastin_region_end();
}

ROUTINE write_field(void) {
  halo();
  compute(rank == 1 ? 8 : 4);
  halo();
}

ROUTINE output(void) {
  pack(12);
  write_field();
  compute(10);
  halo();
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  mix_factor = atoi(argv[1]);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int step = 1; step <= 60; ++step) {
    lastin_step(step);
    TIMED(dynamics);
    TIMED(tracers);
    if (step % 10 == 0) TIMED(output);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) {
    printf("{\"dynamics\": %f, \"tracers\": %f, \"mix\": %f, \"output\": %f}\n", dynamics_s,
           tracers_s, mix_s, output_s);
  }
  return MPI_Finalize();
}
