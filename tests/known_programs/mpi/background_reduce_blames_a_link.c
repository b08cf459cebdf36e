// A ring with halos. Every 20 steps it sums a field on rank 0, and goes on stepping meanwhile.
#include <mpi.h>
#include <stdlib.h>
#include <string.h>
#define W MPI_COMM_WORLD
char halo[4][100000];
double field[4 << 20], total[4 << 20];

int main(int argc, char** argv) {
  int rank, size, overlap = atoi(argv[1]);
  double sum = 0;
  MPI_Request halos[4], output = MPI_REQUEST_NULL;
  memset(field, 0, sizeof field), memset(total, 0, sizeof total);
  MPI_Init(0, 0);
  MPI_Comm_rank(W, &rank);
  MPI_Comm_size(W, &size);
  int left = (rank + size - 1) % size, right = (rank + 1) % size;
  for (int step = 1; step < 400; step++) {
    if (step > 40 && step % 20 == 0)
      MPI_Ireduce(field, total, 4 << 20, MPI_DOUBLE, MPI_SUM, 0, W, &output);
    if (step % 20 == (overlap ? 10 : 0)) MPI_Wait(&output, MPI_STATUS_IGNORE);
    for (double end = MPI_Wtime() + 0.005; MPI_Wtime() < end;) {
    }
    MPI_Irecv(halo[0], sizeof halo[0], MPI_BYTE, left, 0, W, halos);
    MPI_Irecv(halo[1], sizeof halo[0], MPI_BYTE, right, 1, W, halos + 1);
    MPI_Isend(halo[2], sizeof halo[0], MPI_BYTE, right, 0, W, halos + 2);
    MPI_Isend(halo[3], sizeof halo[0], MPI_BYTE, left, 1, W, halos + 3);
    MPI_Waitall(4, halos, MPI_STATUSES_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, W);
  }
  MPI_Finalize();
}
