// A ring. Each rank works for 5 ms a step, and exchanges halos with both neighbours.
#include <mpi.h>
#include <stdio.h>
#define W MPI_COMM_WORLD
char halo[4][100000];

int main(void) {
  int rank, size;
  double sum = 0, work = 0;
  MPI_Request halos[4];
  MPI_Init(0, 0);
  MPI_Comm_rank(W, &rank);
  MPI_Comm_size(W, &size);
  int left = (rank + size - 1) % size, right = (rank + 1) % size;
  for (int step = 1; step <= 500; step++) {
    double began = MPI_Wtime();
    if (rank == 0 && step == 50) printf("step %d\n", step), fflush(stdout);
    while (MPI_Wtime() < began + 0.005) {
    }
    work += MPI_Wtime() - began;
    MPI_Irecv(halo[0], sizeof halo[0], MPI_BYTE, left, 0, W, halos);
    MPI_Irecv(halo[1], sizeof halo[0], MPI_BYTE, right, 1, W, halos + 1);
    MPI_Isend(halo[2], sizeof halo[0], MPI_BYTE, right, 0, W, halos + 2);
    MPI_Isend(halo[3], sizeof halo[0], MPI_BYTE, left, 1, W, halos + 3);
    MPI_Waitall(4, halos, MPI_STATUSES_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, W);
  }
  printf("rank %d worked for %.2f ms a step\n", rank, 1e3 * work / 500);
  MPI_Finalize();
}
