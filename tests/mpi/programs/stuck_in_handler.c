/* stuck_in_handler HOW: in step 20, rank 1 enters a signal's handler inside a sum, and stays there.
   With `after_waits` the sum has been long before. With `late`, rank 2 stays out of the sum
   instead, and only SIGUSR1 from outside sends a rank to the handler. With `checkpoint`, all enter
   one between their calls, and the others wait there for rank 1 in a barrier. */
#include <mpi.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

static double freezes_until; /* If others hold the sum up for long, the next one serves. */

static void freeze(int unused) {
  while (!SPINS) pause();
  for (;;) continue;
}

static void write_checkpoint(int number) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) freeze(number);
  MPI_Barrier(MPI_COMM_WORLD);
}

/* An operator of the program's own runs inside the call. */
static void add(void* in, void* out, int* count, MPI_Datatype* type) {
  if (MPI_Wtime() < freezes_until) raise(SIGUSR1);
}

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Op op;
  const char* how = argv[1];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  signal(SIGUSR1, freeze);
  MPI_Op_create(add, 1, &op);
  for (int step = 0;; ++step) {
    const int late = !strcmp(how, "late");
    if (rank == 2 && !strcmp(how, "after_waits")) usleep(20000);
    if (step == 20 && !strcmp(how, "checkpoint")) signal(SIGUSR2, write_checkpoint), raise(SIGUSR2);
    if (step == 20 && rank == 2 && late) sleep(1000);
    freezes_until = step >= 20 && rank == 1 && !late ? MPI_Wtime() + 0.1 : -1;
    MPI_Allreduce(&rank, &(int){0}, 1, MPI_INT, op, MPI_COMM_WORLD);
  }
}
