// Rank 1 reads its input for 3 s. All ranks then meet, and rank 2 aborts after argv[1] further
// steps.
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

static void take_steps(int count) {
  for (int step = 0; step < count; ++step) {
    usleep(5000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  take_steps(50);
  if (rank == 1) sleep(3);
  MPI_Barrier(MPI_COMM_WORLD);
  take_steps(atoi(argv[1]));
  if (rank == 2) MPI_Abort(MPI_COMM_WORLD, 3);
  take_steps(1);
  return MPI_Finalize();
}
