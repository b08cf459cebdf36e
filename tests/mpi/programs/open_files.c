// After a session that a library might open and close, prints how many sockets rank 0 has open.
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>

int main(int argc, char** argv) {
#if MPI_VERSION >= 4
  MPI_Session session;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Session second;  // MPICH 4.0 cannot start again once all have ended.
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &second);
  MPI_Session_finalize(&second);
#endif
  MPI_Init(&argc, &argv);
#if MPI_VERSION >= 4
  MPI_Session_finalize(&session);
#endif
  int rank = 0;
  int files = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allreduce(MPI_IN_PLACE, &files, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  for (int file = 0; file < 1024; ++file) {
    struct stat status;
    files += fstat(file, &status) == 0 && S_ISSOCK(status.st_mode);
  }
  if (rank == 0) printf("%d\n", files);
  return MPI_Finalize();
}
