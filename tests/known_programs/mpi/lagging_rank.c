// A line of ranks whose halos overlap their work. Rank 0 has more, so the others run ahead, unless
// the control's sum stops them. In every tenth step from 40 on, all lose 20 ms.
#include "naps.h"

static void overlap(long us) {
  const int left = rank > 0 ? rank - 1 : MPI_PROC_NULL;
  const int right = rank < size - 1 ? rank + 1 : MPI_PROC_NULL;
  int in[2];
  MPI_Request requests[4];
  MPI_Irecv(in, 1, MPI_INT, left, 1, MPI_COMM_WORLD, requests);
  MPI_Irecv(in + 1, 1, MPI_INT, right, 2, MPI_COMM_WORLD, requests + 1);
  MPI_Isend(&one, 1, MPI_INT, right, 1, MPI_COMM_WORLD, requests + 2);
  MPI_Isend(&one, 1, MPI_INT, left, 2, MPI_COMM_WORLD, requests + 3);
  nap(us);
  MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
}

int main(int argc, char** argv) {
  INIT();
  const long unit = rank == 0 ? 1060 : 1000;
  for (int step = 1; step <= 105; ++step) {
    lastin_step(step);
    nap(15 * unit);
    overlap(21 * unit + (step >= 40 && step % 10 == 0 ? 20000 : 0));
    nap(12 * unit);
    overlap(21 * unit);
    if (CONTROL) sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
