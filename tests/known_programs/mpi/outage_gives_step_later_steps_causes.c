// Marked steps with halos and no collective. In every 20th step one rank is 90 ms late, and they
// take turns.
#define LIBRARY_SPINS
#include "sleeping.h"

static void physics(int step, FILE* log) {
  double began = PMPI_Wtime();
  nap(10000 + (step % 20 == 0 && rank == step / 20 % 2 ? 90000 : 0));
  fprintf(log, "%f\n", PMPI_Wtime() - began);
}

static void exchange(int peer) {
  MPI_Sendrecv(&one, 1, MPI_INT, peer, 0, &sum, 1, MPI_INT, peer, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
}
static void periodic_edges(void) {
  for (int field = 0; field < 300; ++field) exchange(rank);
}

int main(int argc, char** argv) {
  INIT();
  FILE* log = fopen(rank ? "physics.1" : "physics.0", "w");
  for (int step = 1; step <= atoi(argv[1]); ++step) {
    lastin_step(step);
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    physics(step, log);
    periodic_edges();
    exchange(1 - rank);
  }
  fclose(log);
  MPI_Finalize();
}
