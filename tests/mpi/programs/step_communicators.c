/* step_communicators SHAPE [marked]: 120 steps on four ranks, which agree on communicators of their
 * own. Rank 1 is late in step 100. */
#include <lastin/regions.h>
#include <mpi.h>
#include <string.h>
#include <unistd.h>

#include "step_clocks.h"

enum { kSteps = 120, kLateStep = 100, kLateUs = 400000, kWorkUs = 3000 };

static int rank;

#define ROUTINE static __attribute__((noinline, optimize("no-optimize-sibling-calls"))) void

ROUTINE agree(MPI_Comm comm) { MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_MAX, comm); }

ROUTINE divide(int part, MPI_Comm* comm) { MPI_Comm_split(MPI_COMM_WORLD, part, rank, comm); }

int main(int argc, char** argv) {
#define IS(shape) (strcmp(argv[1], #shape) == 0)
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  start_clocks(kSteps + 1);
  const int rolls = IS(rolling) || IS(overlapping);
  MPI_Comm comm = MPI_COMM_NULL;
  if (IS(others_mark)) divide(rank % 2, &comm);
  if (!rolls && !IS(others_mark))
    divide(IS(server) ? rank == 0 : IS(side_by_side) || IS(coupled) ? rank / 2 : 0, &comm);
  for (int step = 1; step <= kSteps; ++step) {
    if (argc > 2 && (!IS(others_mark) || rank == 1)) lastin_step(step);
    if (IS(replaced) && step == 50) {
      MPI_Comm_free(&comm);
      divide(0, &comm);
    }
    if (rolls && step % 30 == 1) {
      MPI_Comm old = comm;
      divide(0, &comm);
      if (IS(overlapping)) agree(comm);
      if (step > 1) MPI_Comm_free(&old);
    }
    if (IS(others_mark) && rank % 2 == 0) usleep(kWorkUs / 4);
    if (IS(side_by_side) && rank >= 2) usleep(step == 1 ? 2 * kWorkUs : 100);
    usleep(step == kLateStep && rank == 1 ? kLateUs : IS(early_checks) ? 4 * kWorkUs : kWorkUs);
    mark(step, kArrived);
    agree(comm);
    if (IS(server) && step % 30 == 0) agree(MPI_COMM_WORLD);
    if (IS(early_checks) && (step <= 60 || step % 10 == 0)) agree(MPI_COMM_WORLD);
    if ((IS(checks) || IS(coupled)) && step % 4 == 0) agree(MPI_COMM_WORLD);
  }
  write_clocks(rank, kSteps);
  return MPI_Finalize();
}
