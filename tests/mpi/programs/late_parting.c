// Rank 1 sends to every rank, hears from few, and is late to close its UCX connections.
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int late;

void* ucp_disconnect_nb(void* connection) {
  if (late) puts("late"), usleep(300000);
  late = 0;
  return ((void* (*)(void*))dlsym(RTLD_NEXT, __func__))(connection);
}

int main(int argc, char** argv) {
  int rank = 0;
  int size = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  late = rank == 1;
  for (int to = 0; to < size; ++to) {
    if (late && to != rank) MPI_Send(NULL, 0, MPI_INT, to, 0, MPI_COMM_WORLD);
  }
  if (!late) MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
