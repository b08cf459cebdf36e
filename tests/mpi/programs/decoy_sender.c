/* On three ranks. Rank 0 waits for a large message from any source, and ignores its status. Rank 1
 * sends it late. While it is on its way, rank 2 sends one with the same tag on another
 * communicator, which would fit as well. */
#include <mpi.h>
#include <unistd.h>

enum { kBytes = 32 << 20, kSteps = 12 };
static char data[kBytes];

static void receive(int persistent) {
  MPI_Request request;
  (persistent ? MPI_Recv_init : MPI_Irecv)(data, kBytes, MPI_BYTE, MPI_ANY_SOURCE, 0,
                                           MPI_COMM_WORLD, &request);
  if (persistent) MPI_Start(&request);
  MPI_Waitall(1, &request, MPI_STATUSES_IGNORE);
  if (persistent) MPI_Request_free(&request);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm other;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &other);
  for (int step = 0; step < kSteps; ++step) {
    if (rank == 0) {
      receive(step % 2);
      usleep(10000);
      MPI_Recv(NULL, 0, MPI_BYTE, 2, 0, other, MPI_STATUS_IGNORE);
    } else if (rank == 1) {
      MPI_Request request;
      usleep(20000);
      MPI_Isend(data, kBytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
      MPI_Send(NULL, 0, MPI_BYTE, 2, 1, other);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else {
      MPI_Recv(NULL, 0, MPI_BYTE, 1, 1, other, MPI_STATUS_IGNORE);
      MPI_Send(NULL, 0, MPI_BYTE, 0, 0, other);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
