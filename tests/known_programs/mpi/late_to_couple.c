/* Rank 0 is an ocean, and rank 1 an atmosphere that marks the steps. Each exchanges a field by a
 * call of its own. The atmosphere comes later, except in the control. */
#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static char sent[300000], received[sizeof sent];

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 100; ++step) {
    if (rank == 0) {
      usleep(CONTROL ? 20000 : 2000);
      MPI_Sendrecv(sent, sizeof sent, MPI_CHAR, 1, 0, received, sizeof sent, MPI_CHAR, 1, 0,
                   MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else {
      lastin_step(step);
      if (step == 40) puts("warm"), fflush(stdout);
      usleep(CONTROL ? 2000 : 20000);
      MPI_Sendrecv(sent, sizeof sent, MPI_CHAR, 0, 0, received, sizeof sent, MPI_CHAR, 0, 0,
                   MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
  }
  MPI_Finalize();
}
