/* Prints how often MPI_Init brought a SIGCHLD. With an argument it prints its process id instead,
   and waits for a line. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t heard;
static void hear(int number) { heard += number == SIGCHLD; }

int main(int argc, char** argv) {
  signal(SIGCHLD, hear);
  MPI_Init(&argc, &argv);
  if (argc > 1) {
    int key;
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &key, NULL);
    MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    getchar();
  } else {
    printf("%d", heard);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
