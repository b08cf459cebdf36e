// Work overlaps a sum, of which rank 1 must pass the result on. In every tenth step its work takes
// 60 ms longer. Open MPI's waits nap, as with Open MPI 5's `nanosleep` strategy.
#include "naps.h"

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 125; ++step) {
    lastin_step(step);
    nap(rank == 1 ? 6000 : 4000);
    MPI_Request request;
    MPI_Iallreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
    nap(rank == 1 && step > 40 && step % 10 == 0 ? 61000 : 1000);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
