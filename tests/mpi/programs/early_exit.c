/* early_exit CASE: rank 1 leaves after 20 steps, without MPI_Finalize. In `unheld` its status
 * is 3, or 9 if its exit goes to sleep. In `allowed` the others then finalize. */
#include <mpi.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int leaving;

/* The probe waits for its agent by this call. */
int poll(struct pollfd* files, nfds_t count, int limit_ms) {
  const struct timespec limit = {limit_ms / 1000, limit_ms % 1000 * 1000000L};
  if (leaving && limit_ms != 0 && gettid() == getpid()) _exit(9);
  return ppoll(files, count, limit_ms < 0 ? NULL : &limit, NULL);
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 20; ++step) MPI_Barrier(MPI_COMM_WORLD);
  if (strcmp(argv[1], "allowed") == 0) return rank == 1 ? 0 : (sleep(1), MPI_Finalize());
  leaving = rank == 1;
  if (leaving) exit(3);
  MPI_Barrier(MPI_COMM_WORLD);
}
