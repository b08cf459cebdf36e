/* With -DLIBRARY, a library whose two entry points call MPI from far down, as a solver's do.
 * Without, a model that uses it. Its rank 1 is late in `assemble` in step 40. */
#include <mpi.h>
#include <unistd.h>

#ifdef LIBRARY
static volatile int returns; /* Counted last, so that no frame leaves the stack by a tail call. */

static void __attribute__((noinline)) descend(int depth) {
  if (depth > 0) {
    descend(depth - 1);
  } else {
    MPI_Barrier(MPI_COMM_WORLD);
  }
  ++returns;
}

void library_gather(void) {
  descend(8);
  ++returns;
}

void library_solve(void) {
  descend(11);
  ++returns;
}
#else
void library_gather(void);
void library_solve(void);

static volatile int assembled;

static void __attribute__((noinline)) assemble(int late) {
  usleep(late ? 400000 : 2000);
  library_gather();
  ++assembled;
}

int main(void) {
  int rank;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 60; ++step) {
    assemble(rank == 1 && step == 40);
    library_solve();
  }
  return MPI_Finalize();
}
#endif
