// The job hangs in step 20. Rank 0 waits for two messages. Rank 1 never sends its own. Rank 2 has
// sent, and then begins a long output that nobody waits for yet.
#include "sleeping.h"

static void gather(int stuck) {
  int in[2];
  MPI_Request requests[2];
  while (stuck && rank == 1) pause();
  if (rank > 0) MPI_Send(&one, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (stuck && rank == 2 && !CONTROL) nap(600000000);
  for (int i = 0; rank == 0 && i < 2; ++i)
    MPI_Irecv(in + i, 1, MPI_INT, i + 1, 0, MPI_COMM_WORLD, requests + i);
  if (rank == 0) MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  for (int to = 1; rank == 0 && to < size; ++to) MPI_Send(&one, 1, MPI_INT, to, 1, MPI_COMM_WORLD);
  if (rank > 0) MPI_Recv(&sum, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1;; ++step) {
    nap(10000);
    gather(step == 20);
  }
}
