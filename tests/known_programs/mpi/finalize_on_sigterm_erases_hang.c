// Rank 1 hangs in step 100. On SIGTERM, each rank tidies up and exits.
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

void read_forcing(void) {
  for (;;) usleep(20000);
}
// NOLINTNEXTLINE(bugprone-signal-handler): programs do this.
void tidy_up(int number) { MPI_Finalize(), exit(1); }

int main(int argc, char** argv) {
  int rank;
  double sum = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (atoi(argv[1])) signal(SIGTERM, tidy_up);
  for (int step = 1;; step++) {
    usleep(10000);
    if (rank == 1 && step == 100) read_forcing();
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
}
