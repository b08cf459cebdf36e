// A ring that meets in every 20th step. In step 90 rank 0 waits for rank 3, which is 1 s late. Rank
// 2 is later still, but that reaches rank 0 only in the next step.
#include "sleeping.h"

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 140; ++step) {
    nap(5000);
    if (step == 90 && rank == 3) nap(1000000);
    if (step == 90 && rank == 2 && !CONTROL) nap(1150000);
    MPI_Send(&one, 1, MPI_INT, (rank + 1) % size, 0, MPI_COMM_WORLD);
    MPI_Recv(&sum, 1, MPI_INT, (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (step % 20 == 0) MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
