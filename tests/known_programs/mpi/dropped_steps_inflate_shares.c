/* model STEPS ITERATIONS: each step has physics, a solver and a check. In every 100th, one rank in
 * turn loses 8 ms. Rank 0 prints the loop's length in seconds as soon as it ends. Nothing follows
 * the loop. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static void compute(double us) {
  for (double end = MPI_Wtime() + us * 1e-6; MPI_Wtime() < end;) {
  }
}

int main(int argc, char** argv) {
  int rank, size;
  double x = 1, y;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const double began = MPI_Wtime();
  for (int step = 1; step <= atoi(argv[1]); ++step) {
    compute(step % 100 == 0 && rank == step / 100 % size ? 9200 : 1200);
    for (int i = 0; i < atoi(argv[2]); ++i) {
      compute(10);
      MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    }
    compute(300);
    MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  }
  if (rank == 0) printf("%f\n", MPI_Wtime() - began), fflush(stdout);
  MPI_Finalize();
}
