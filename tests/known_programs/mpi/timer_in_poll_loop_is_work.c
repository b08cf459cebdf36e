#include <lastin/regions.h>

#include "routines.h"

// A task list tries its receive task until that is complete. Each try has the task's timer.
ROUTINE void exchange(int timed) {
  double in, out = 0;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  MPI_Irecv(&in, 1, MPI_DOUBLE, 1 - rank, 1, MPI_COMM_WORLD, requests);
  MPI_Isend(&out, 1, MPI_DOUBLE, 1 - rank, 1, MPI_COMM_WORLD, requests + 1);
  for (int done = 0; !done; compute(0.005)) {
    if (timed) lastin_region_begin("receive");
    MPI_Testall(2, requests, &done, statuses);
    if (timed) lastin_region_end();
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  double waited = 0;
  for (int step = 1; step <= 250; ++step) {
    compute(rank == 1 ? 12 : 4);
    waited -= now_ms();
    exchange(!CONTROL);
    waited += now_ms();
    compute(2);
    cfl_check();
  }
  if (rank == 0) fprintf(fopen("truth", "w"), "%f\n", waited);
  MPI_Finalize();
}
