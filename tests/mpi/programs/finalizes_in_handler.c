/* After 20 steps, rank 0 is in a long op for which the others wait. Each gets a warning signal,
 * whose handler finalizes it. For Open MPI, and to be linked with -rdynamic. */
#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <unistd.h>

static volatile sig_atomic_t warned, interrupted;

static void on_warning(int number) {
  MPI_Finalize();  // NOLINT(bugprone-signal-handler): programs do this.
  _exit(0);
}

/* A transport that a handler has interrupted moves no message until that returns. */
int opal_progress(void) {
  if (interrupted) return usleep(100);
  if (warned) interrupted = 1, raise(SIGUSR1);
  return ((int (*)(void))dlsym(RTLD_NEXT, __func__))();
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  signal(SIGUSR1, on_warning);
  for (int step = 0; step < 20; ++step) MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) raise(SIGUSR1);
  warned = 1;
  MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return 1;
}
