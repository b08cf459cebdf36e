/* halos SUMS EXCHANGES WORK [ONE_IN]: the shape of an ocean model. Before each global sum come
 * EXCHANGES halo exchanges, posted in loops, and before each of those the work on WORK cells.
 *
 * With WORK as in 220us, the work lasts that long on the clock, not counting time off the core.
 * Plain runs then repeat closely however fast the cores are, so whole runs can be compared. That
 * shows all of a profiler's cost but what it does to the program's caches.
 *
 * With ONE_IN, the ranks' work differs by up to a fifth, and one stretch in so many takes up to
 * five times as long. Every run does the same work. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kSides = 4, kEdge = 64, kOffTheCoreNs = 500 };

/* Every rank sleeps while the timer, which reads the line, stops the job. */
static void mark(int rank, const char* line) {
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) dprintf(STDOUT_FILENO, "%s\n", line);
  usleep(50000);
}

static long now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void work_for(long us) {
  for (long left_ns = 1000 * us, before = now_ns(); left_ns > 0;) {
    const long after = now_ns();
    if (after - before < kOffTheCoreNs) left_ns -= after - before;
    before = after;
  }
}

int main(int argc, char** argv) {
  static double in[kSides][kEdge], out[kEdge];
  int rank, ranks;
  if (argc != 4 && argc != 5) return 2;
  const long sums = atol(argv[1]), exchanges = atol(argv[2]), usual = atol(argv[3]);
  const long one_in = argc == 5 ? atol(argv[4]) : 0;
  const int paced = strstr(argv[3], "us") != NULL;
  MPI_Init(&argc, &argv);
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &ranks);
  unsigned seed = rank + 1;
  const long own = one_in ? usual + rand_r(&seed) % (usual / 5 + 1) : usual;
  mark(rank, "loop begins");
  for (long turn = 1; turn <= sums * exchanges; ++turn) {
    const long work =
        one_in && rand_r(&seed) % one_in == 0 ? own + rand_r(&seed) % (4 * usual) : own;
    double level = out[0];
    if (paced) work_for(work);
    for (long cell = 0; !paced && cell < work; ++cell) level = level / 2 + 1;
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
