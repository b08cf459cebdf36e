// A step exchanges 50 fields and waits once, which makes under 10,000 calls a second. Rank 0 is
// late in step 750.
#include "sleeping.h"

int main(int argc, char** argv) {
  INIT();
  for (int step = 1, steps = atoi(argv[1]); step <= steps; ++step) {
    if (step == 2 * steps / 3) say("two thirds");
    nap(step == 750 && rank == 0 ? 400000 : 8000);
    int in[50];
    MPI_Request requests[100];
    for (int field = 0; field < 50; ++field)
      MPI_Irecv(in + field, 1, MPI_INT, 1 - rank, field, MPI_COMM_WORLD, requests + field);
    for (int field = 0; field < 50; ++field)
      MPI_Isend(&one, 1, MPI_INT, 1 - rank, field, MPI_COMM_WORLD, requests + 50 + field);
    MPI_Waitall(100, requests, MPI_STATUSES_IGNORE);
    if (step % 10 == 0) MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
