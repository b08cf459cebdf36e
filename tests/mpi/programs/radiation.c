/* All ranks have radiation in every 5th step. In every 20th, rank 1 is late after it. */
#include <lastin/regions.h>
#include <mpi.h>

#define ROUTINE static __attribute__((noipa, optimize("no-optimize-sibling-calls"))) void

ROUTINE spin(int ms) {
  for (const double end = MPI_Wtime() + ms * 1e-3; MPI_Wtime() < end;) continue;
}

ROUTINE radiation(void) { spin(10); }
ROUTINE physics(void) { spin(3); }
ROUTINE dynamics(int more_ms) { spin(1 + more_ms); }

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 200; ++step) {
    lastin_step(step);
    if (step % 5 == 0) radiation();
    physics();
    dynamics(rank == 1 && step % 20 == 0 ? 20 : 0);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
