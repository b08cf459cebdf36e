/* agreements CALL: each step ends in that call of fault tolerance, and rank 1 is late in the 20th.
 * A library that lacks the call has MPI_Comm_dup in its place. */
#include <mpi.h>
#include <string.h>
#include <unistd.h>

#pragma weak MPIX_Comm_agree
#pragma weak MPIX_Comm_iagree
#pragma weak MPIX_Comm_shrink
int MPIX_Comm_agree(MPI_Comm, int*);
int MPIX_Comm_iagree(MPI_Comm, int*, MPI_Request*);
int MPIX_Comm_shrink(MPI_Comm, MPI_Comm*);

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], #name) == 0 && MPIX_Comm_##name != NULL)
  int rank, flag = 1;
  MPI_Request request;
  MPI_Comm made;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 25; ++step) {
    usleep(step == 20 && rank == 1 ? 400000 : 2000);
    if (IS(agree)) {
      MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
    } else if (IS(iagree)) {
      MPIX_Comm_iagree(MPI_COMM_WORLD, &flag, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else {
      (IS(shrink) ? MPIX_Comm_shrink : MPI_Comm_dup)(MPI_COMM_WORLD, &made);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
