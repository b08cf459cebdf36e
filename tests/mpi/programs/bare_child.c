/* Between two barriers, a child that is made as by _Fork() calls exit(). */
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Barrier(MPI_COMM_WORLD);
  if (syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) == 0) exit(0);
  wait(NULL);
  usleep(300000); /* The agent would have taken the rank for ended. */
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
