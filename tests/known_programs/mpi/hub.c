// hub STEPS BYTES: in each step, every rank sends a field to rank 0, as to a coupler or an output
// server.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

char field[300000];

int main(int argc, char** argv) {
  int rank, size;
  double sum = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int step = 1; step <= atoi(argv[1]); step++) {
    if (rank == 0 && step % 10 == 0) printf("step %d\n", step), fflush(stdout);
    for (double end = MPI_Wtime() + 0.005; MPI_Wtime() < end;) {
    }
    if (rank > 0) MPI_Send(field, atoi(argv[2]), MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    for (int from = 1; rank == 0 && from < size; from++)
      MPI_Recv(field, atoi(argv[2]), MPI_BYTE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
