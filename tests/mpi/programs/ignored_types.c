/* On four ranks. Some give a count and no type, where the library ignores both. */
#include <mpi.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int in = 1;
  int out[4] = {0};
  MPI_Comm half;
  MPI_Comm bridge;
  MPI_Request request;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Iallgather(MPI_IN_PLACE, 1, MPI_DATATYPE_NULL, out, 1, MPI_INT, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 7, &bridge);
  const int root = rank == 0 ? MPI_ROOT : rank == 1 ? MPI_PROC_NULL : 0;
  MPI_Ireduce(&in, out, 1, rank == 1 ? MPI_DATATYPE_NULL : MPI_INT, MPI_SUM, root, bridge,
              &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
