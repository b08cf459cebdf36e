/* Asks for errors to be returned on the world alone, which under MPICH then holds for self, for
   earlier duplicates and for calls with no communicator. Prints how many of three were. */
#include <mpi.h>
#include <stdio.h>

int main(int count, char** words) {
  int rank, sides[2] = {3, 0}, returned = 0;
  MPI_Comm copy;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  returned += MPI_Dims_create(2, 2, sides) != MPI_SUCCESS;
  returned += MPI_Bcast(sides, 1, MPI_INT, 1, MPI_COMM_SELF) != MPI_SUCCESS;
  returned += MPI_Send(sides, 1, MPI_INT, 77, 0, copy) != MPI_SUCCESS;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("%d\n", returned);
  return MPI_Finalize();
}
