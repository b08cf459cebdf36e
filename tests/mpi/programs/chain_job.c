/* One job of a chain: chain_job FIRST LAST marks those steps. */
#include <lastin/regions.h>
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Barrier(MPI_COMM_WORLD);
  const long last = strtol(argv[2], NULL, 10);
  for (long step = strtol(argv[1], NULL, 10); step <= last; step++) {
    lastin_step(step);
    usleep(1000);
    MPI_Allreduce(MPI_IN_PLACE, &(double){0}, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  }
  MPI_Finalize();
  return 0;
}
