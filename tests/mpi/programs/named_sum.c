/* Makes the file "started" before MPI_Init, and then its sums in a function of that NAME.
 * Its ranks take turns to be last. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

void NAME(void) { MPI_Barrier(MPI_COMM_WORLD); }

int main(int argc, char** argv) {
  int rank = 0;
  fclose(fopen("started", "w"));
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 50; ++step) usleep(step % 2 == rank ? 20000 : 0), NAME();
  return MPI_Finalize();
}
