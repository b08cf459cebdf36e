/* Steps of a millisecond that each end in an allreduce: lockstep STEPS. */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (long step = strtol(argv[1], NULL, 10); step > 0; step--) {
    double value = 1;
    usleep(1000);
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
