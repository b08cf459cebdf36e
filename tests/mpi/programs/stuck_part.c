/* stuck_part RANK: the halves of four ranks work apart, and that rank stops in step 20. */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Comm part;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 20; ++step) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &part);
  MPI_Comm_set_name(part, rank < 2 ? "ocean" : "air");
  for (int step = 0;; ++step) {
    while (step == 20 && rank == atoi(argv[1])) pause();
    /* Its partner waits for it here, and not in the collective. */
    MPI_Sendrecv(NULL, 0, MPI_INT, rank ^ 1, 0, NULL, 0, MPI_INT, rank ^ 1, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    MPI_Barrier(part);
    usleep(5000);
  }
}
