// Two rows of a grid each make a sum in 100 steps, and meet in every tenth. The ranks take turns
// of 25 steps to mark. In the control the rows also exchange a message in each step.
#include "sleeping.h"

int main(int argc, char** argv) {
  INIT();
  MPI_Comm row;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &row);
  for (int step = 1; step <= 100; ++step) {
    if (rank == (step - 1) / 25) lastin_step(step);
    nap(10000);
    if (CONTROL)
      MPI_Sendrecv(&one, 1, MPI_INT, rank ^ 2, 0, &sum, 1, MPI_INT, rank ^ 2, 0, MPI_COMM_WORLD,
                   MPI_STATUS_IGNORE);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, row);
    if (step % 10 == 0) MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
