/* late_ranks STEPS WORK_US DELAY_US: a step is work, a halo exchange and a sum. In every fourth
 * step from the 40th, one rank works longer. For any number of machines, as it compares no clocks.
 *
 * Rank 0 prints a line for each delayed step: the generation, the delayed rank, and the rank whose
 * work really took longest. The last line is the mean step in ns, after the first 20. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kWarmSteps = 20, kFirstDelayed = 40 };

static double work(double seconds) {
  const double began = MPI_Wtime();
  while (MPI_Wtime() - began < seconds) continue;
  return MPI_Wtime() - began;
}

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const int steps = atoi(argv[1]);
  const double usual = atof(argv[2]) / 1e6, delay = atof(argv[3]) / 1e6;
  int rank, size, halo = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  double began = 0;
  for (int step = 0; step < steps; ++step) {
    if (step == kWarmSteps) began = MPI_Wtime();
    const int slow = step >= kFirstDelayed && step % 4 == 0 ? step / 4 * 7919 % size : -1;
    struct {
      double seconds;
      int rank;
    } longest = {work(usual + (rank == slow ? delay : 0)), rank};
    MPI_Sendrecv_replace(&halo, 1, MPI_INT, (rank + 1) % size, 0, (rank + size - 1) % size, 0,
                         MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, &longest, 1, MPI_DOUBLE_INT, MPI_MAXLOC, MPI_COMM_WORLD);
    if (rank == 0 && slow >= 0) printf("%d %d %d\n", step, slow, longest.rank);
  }
  if (rank == 0) printf("%.0f\n", (MPI_Wtime() - began) / (steps - kWarmSteps) * 1e9);
  fflush(stdout);
  return MPI_Finalize();
}
