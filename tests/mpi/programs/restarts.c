/* Until the file `go` appears: a persistent sum, a barrier, a persistent sum that is made each
 * time, and a gather on a communicator that is made each time. Rank 0 prints how often. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void run(MPI_Request* request) {
  MPI_Start(request);
  MPI_Wait(request, MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0, rounds = 0, seen = 0, stop = 0, both[2];
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Request kept, fresh;
  MPI_Allreduce_init(&seen, &stop, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &kept);
  for (; !stop; ++rounds) {
    usleep(200);
    seen = access("go", F_OK) == 0;
    run(&kept);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Allreduce_init(&seen, both, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &fresh);
    run(&fresh);
    MPI_Request_free(&fresh);
    MPI_Comm copy;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    MPI_Comm_set_name(copy, "copy");
    MPI_Allgather(&seen, 1, MPI_INT, both, 1, MPI_INT, copy);
    MPI_Comm_free(&copy);
  }
  MPI_Request_free(&kept);
  if (rank == 0) printf("%d\n", rounds);
  return MPI_Finalize();
}
