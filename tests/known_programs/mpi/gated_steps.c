// gated_steps HOW: 50 marked steps, a stage that lasts until the file `go` is there, and 50 more.
// With `sum` the steps go on meanwhile, and with `halo` they do so without a collective. With
// `churn` it awaits the file `begin`, and then makes 1,500,000 communicators. It prints its last
// step.
#include <string.h>

#include "sleeping.h"

static int step;

static void take_step(int sums) {
  lastin_step(++step);
  nap(10000);
  if (sums) MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (!sums)
    MPI_Sendrecv(&one, 1, MPI_INT, 1 - rank, 0, &sum, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
}

static void churn(void) {
  await_file("begin");
  for (int i = 0; i < (CONTROL ? 1000 : 1500000); ++i) {
    MPI_Comm level;
    MPI_Comm_dup(MPI_COMM_WORLD, &level);
    MPI_Comm_free(&level);
  }
  say("churned");
  await_file("go");
}

int main(int argc, char** argv) {
  INIT();
  const int sums = strcmp(argv[1], "halo") != 0;
  while (step < 50) take_step(sums);
  say("under way");
  if (strcmp(argv[1], "churn") == 0) churn();
  for (int go = 0; !go;) {
    take_step(sums);
    go = access("go", F_OK) == 0;
    if (size > 1 && rank == 0) MPI_Send(&go, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
    if (rank == 1) MPI_Recv(&go, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  for (int more = 0; more < 50; ++more) take_step(sums);
  if (rank == 0) printf("last %d\n", step);
  MPI_Finalize();
}
