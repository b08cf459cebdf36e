/* halos SUMS EXCHANGES CELLS: the shape of an ocean model. Before each global sum come EXCHANGES
 * halo exchanges, posted in loops, and before each of those the work on CELLS cells. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kSides = 4, kEdge = 64 };

/* Every rank sleeps while the timer, which reads the line, stops the job. */
static void mark(int rank, const char* line) {
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) dprintf(STDOUT_FILENO, "%s\n", line);
  usleep(50000);
}

int main(int argc, char** argv) {
  static double in[kSides][kEdge], out[kEdge];
  int rank, ranks;
  if (argc != 4) return 2;
  const long sums = atol(argv[1]), exchanges = atol(argv[2]), cells = atol(argv[3]);
  MPI_Init(&argc, &argv);
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &ranks);
  mark(rank, "loop begins");
  for (long turn = 1; turn <= sums * exchanges; ++turn) {
    double level = out[0];
    for (long cell = 0; cell < cells; ++cell) level = level / 2 + 1;
    out[0] = level;
    MPI_Request requests[2 * kSides];
    for (int side = 0; side < kSides; ++side) {
      const int from = (rank + (side + 1) * (ranks - 1)) % ranks;
      MPI_Irecv(in[side], kEdge, MPI_DOUBLE, from, side, world, &requests[side]);
    }
    for (int side = 0; side < kSides; ++side) {
      const int to = (rank + side + 1) % ranks;
      MPI_Isend(out, kEdge, MPI_DOUBLE, to, side, world, &requests[kSides + side]);
    }
    MPI_Waitall(2 * kSides, requests, MPI_STATUSES_IGNORE);
    if (turn % exchanges == 0) MPI_Allreduce(MPI_IN_PLACE, out, 1, MPI_DOUBLE, MPI_SUM, world);
  }
  mark(rank, "loop ends");
  return MPI_Finalize();
}
