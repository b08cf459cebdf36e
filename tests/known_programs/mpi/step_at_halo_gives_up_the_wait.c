// A step packs and exchanges some fields, and waits once. Rank 0 is late in step 1550.
#include "sleeping.h"

static void pack(void) {
  for (volatile int i = 0; i < 1000; ++i) {
  }
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1, fields = atoi(argv[2]); step <= atoi(argv[1]); ++step) {
    nap(step == 1550 && rank == 0 ? 400000 : 12000);
    int in[50];
    MPI_Request requests[100];
    for (int field = 0; field < fields; ++field) {
      MPI_Irecv(in + field, 1, MPI_INT, 1 - rank, field, MPI_COMM_WORLD, requests + 2 * field);
      pack();
      MPI_Isend(&one, 1, MPI_INT, 1 - rank, field, MPI_COMM_WORLD, requests + 2 * field + 1);
    }
    MPI_Waitall(2 * fields, requests, MPI_STATUSES_IGNORE);
    if (step % 10 == 0) MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
