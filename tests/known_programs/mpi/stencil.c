/* model STEPS SUM_EVERY LATE_STEP STRIDE FIRST: each step works for 2 ms and exchanges a halo. In
 * LATE_STEP rank 1 needs 100 ms more. With -DMARK, steps are marked FIRST, FIRST + STRIDE and so
 * on. Rank 0 prints the loop's length in seconds. */
#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int rank, size;
  double x = 1, y;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const long steps = atol(argv[1]), sum_every = atol(argv[2]), late = atol(argv[3]);
  const double began = MPI_Wtime();
  for (long step = 1; step <= steps; ++step) {
#ifdef MARK
    lastin_step(atol(argv[5]) + (step - 1) * atol(argv[4]));
#endif
    for (double end = MPI_Wtime() + (step == late && rank == 1 ? 0.102 : 0.002);
         MPI_Wtime() < end;) {
    }
    MPI_Sendrecv(&x, 1, MPI_DOUBLE, (rank + 1) % size, 0, &y, 1, MPI_DOUBLE,
                 (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (sum_every > 0 && step % sum_every == 0)
      MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  if (rank == 0) printf("%f\n", MPI_Wtime() - began);
  MPI_Finalize();
}
