/* model STEPS EVERY: each step has a halo, and every EVERY-th a sum. With -DAIR and without it, it
 * is two models of two ranks, ocean first: the atmosphere takes four steps to the ocean's one. */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

#ifndef AIR
#define AIR 0
#endif

int main(int argc, char** argv) {
  double x = 1, y;
  int rank, ranks;
  MPI_Comm own;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_split(MPI_COMM_WORLD, AIR, rank, &own);
  const int substeps = AIR && !CONTROL ? 4 : 1;
  for (int step = 1; step <= atoi(argv[1]) * substeps; ++step) {
    usleep(5000);
    MPI_Sendrecv(&x, 1, MPI_DOUBLE, rank ^ 1, 0, &y, 1, MPI_DOUBLE, rank ^ 1, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    if (ranks == 4 && step % substeps == 0)
      MPI_Sendrecv(&x, 1, MPI_DOUBLE, rank ^ 2, 1, &y, 1, MPI_DOUBLE, rank ^ 2, 1, MPI_COMM_WORLD,
                   MPI_STATUS_IGNORE);
    if (step % atoi(argv[2]) == 0) MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_MAX, own);
  }
  MPI_Finalize();
}
