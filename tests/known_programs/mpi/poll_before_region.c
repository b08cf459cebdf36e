// A healthy job. In each step every rank looks for a control message once, and then works inside a
// region: rank 0 for 2.5 s, and the others for 0.2 s.
#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
void radiation(int rank) { usleep(rank == 0 ? 2500000 : 200000); }
int main(int argc, char** argv) {
  int rank, found, polls = !CONTROL;
  double sum = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1;; step++) {
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    if (polls) MPI_Iprobe(MPI_ANY_SOURCE, 99, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    lastin_region_begin("radiation");
    radiation(rank);
    lastin_region_end();
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
}
