// stuck_ranks HOW: the job hangs in step 20.
//   unneeded  Rank 0 waits for two messages. Rank 1 never sends its own. Rank 2 has sent, and then
//             begins a long output that nobody waits for yet.
//   handler   Rank 1 never returns from a signal handler, which it enters inside a sum.
#include <signal.h>
#include <string.h>

#include "sleeping.h"

static void freeze(int unused) {
  for (;;) pause();
}

static void gather(int stuck) {
  int in[2];
  MPI_Request requests[2];
  if (stuck && rank == 1) freeze(0);
  if (rank > 0) MPI_Send(&one, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (stuck && rank == 2 && !CONTROL) nap(600000000);
  for (int i = 0; rank == 0 && i < 2; ++i)
    MPI_Irecv(in + i, 1, MPI_INT, i + 1, 0, MPI_COMM_WORLD, requests + i);
  if (rank == 0) MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  for (int to = 1; rank == 0 && to < size; ++to) MPI_Send(&one, 1, MPI_INT, to, 1, MPI_COMM_WORLD);
  if (rank > 0) MPI_Recv(&sum, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

// An operator of the program's own runs inside the call.
static int freezes;
static void add(void* in, void* out, int* count, MPI_Datatype* type) {
  if (freezes) raise(SIGUSR1);
}

int main(int argc, char** argv) {
  INIT();
  signal(SIGUSR1, freeze);
  MPI_Op op;
  MPI_Op_create(add, 1, &op);
  for (int step = 1;; ++step) {
    nap(10000);
    if (strcmp(argv[1], "unneeded") == 0) {
      gather(step == 20);
    } else {
      freezes = step == 20 && rank == 1;
      if (freezes && CONTROL) raise(SIGUSR1);
      MPI_Allreduce(&one, &sum, 1, MPI_INT, op, MPI_COMM_WORLD);
    }
  }
}
