// model MOVES: 1,600 steps. If MOVES, steps 801 to 1200 use a duplicate of the world. Rank 1 is
// late in step 1400.
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int moves = atoi(argv[1]), rank, one = 1, sum;
  MPI_Comm both[2] = {MPI_COMM_WORLD};
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &both[1]);
  for (int step = 1; step <= 1600; ++step) {
    usleep(step == 1400 && rank == 1 ? 705000 : 5000);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, both[moves && step > 800 && step <= 1200]);
  }
  MPI_Finalize();
}
