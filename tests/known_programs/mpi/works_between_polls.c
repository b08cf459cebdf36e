// Each rank works until the file `go` is there, and keeps messages moving every 10 us.
#include "sleeping.h"

int main(int argc, char** argv) {
  INIT();
  MPI_Request request;
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Irecv(&sum, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
  dprintf(STDOUT_FILENO, "working\n");
  for (int piece = 0, done = 0; piece % 1000 != 0 || access("go", F_OK) != 0; ++piece) {
    for (const double end = MPI_Wtime() + (CONTROL ? 1e-3 : 1e-5); MPI_Wtime() < end;) continue;
    MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  }
  MPI_Send(&one, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  return MPI_Finalize();
}
