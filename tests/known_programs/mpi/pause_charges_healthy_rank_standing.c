// Two like ranks. Rank 1 is 4 s late once. Each prints its time in all the other steps.
#define LIBRARY_SPINS
#include "sleeping.h"

int main(int argc, char** argv) {
  INIT();
  double usual = 0;
  for (int step = 1; step <= 900; ++step) {
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    double began = PMPI_Wtime();
    nap(14000 + (step == 460 && rank == 1 ? 4000000 : 0));
    if (step != 460) usual += PMPI_Wtime() - began;
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
  printf("usual %d %f\n", rank, usual);
  MPI_Finalize();
}
