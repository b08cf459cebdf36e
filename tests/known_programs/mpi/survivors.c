// Ranks 0 and 1 leave, the first of them without MPI_Finalize. The others take 400 more steps.
#include "sleeping.h"

int main(int argc, char** argv) {
  INIT();
  MPI_Comm half;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &half);
  MPI_Comm_set_name(half, rank < 2 ? "short" : "long");
  for (int step = 1; step <= (rank < 2 ? 40 : 440); ++step) {
    nap(25000);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, half);
  }
  if (rank == 2) puts("done"), fflush(stdout);
  if (rank < 2 && !CONTROL) _exit(0);
  MPI_Finalize();
}
