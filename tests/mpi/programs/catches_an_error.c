/* Rank 0 jumps out of an error handler, and finalizes at once. Rank 1 comes a second later.
 * They make no collective. */
#include <mpi.h>
#include <setjmp.h>
#include <unistd.h>

static jmp_buf caught;

static void on_error(MPI_Comm* comm, int* code, ...) { longjmp(caught, 1); }

int main(int argc, char** argv) {
  int rank;
  MPI_Errhandler handler;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_create_errhandler(on_error, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  if (rank == 1) sleep(1);
  if (rank == 0 && setjmp(caught) == 0) MPI_Send(&rank, 1, MPI_INT, 99, 0, MPI_COMM_WORLD);
  MPI_Finalize();
}
