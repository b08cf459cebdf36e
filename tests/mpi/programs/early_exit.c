/* early_exit CASE: rank 1 leaves after 20 steps, without MPI_Finalize. In `unheld` its status
 * is 3, or 9 if its exit goes to sleep. In `allowed` the others then finalize.
 * In `on_cue` all exit with 3, one step after the file `go` is made. */
#include <dlfcn.h>
#include <mpi.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile int leaving, finalizing;

/* The probe waits for its agent by this call. */
int poll(struct pollfd* files, nfds_t count, int limit_ms) {
  const struct timespec limit = {limit_ms / 1000, limit_ms % 1000 * 1000000L};
  if (leaving && limit_ms != 0 && gettid() == getpid()) _exit(9);
  return ppoll(files, count, limit_ms < 0 ? NULL : &limit, NULL);
}

/* Open MPI 4 calls this once the delete callbacks, and so lastin's meetings, are over. Its own last
 * meeting hangs in one such job of twelve, with lastin or without. */
int opal_progress_set_event_flag(int flag) {
  if (finalizing) _exit(0);
  return ((int (*)(int))dlsym(RTLD_NEXT, __func__))(flag);
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 20; ++step) MPI_Barrier(MPI_COMM_WORLD);
  if (strcmp(argv[1], "on_cue") == 0) {
    while (access("go", F_OK) != 0) usleep(1000);
    MPI_Barrier(MPI_COMM_WORLD);
    /* While a child has its descriptors, its exit does not continue a stopped agent. */
    if (fork() == 0) sleep(2), _exit(0);
    exit(3);
  }
  finalizing = strcmp(argv[1], "allowed") == 0;
  if (finalizing) return rank == 1 ? 0 : (MPI_Finalize(), 8);
  leaving = rank == 1;
  if (leaving) exit(3);
  MPI_Barrier(MPI_COMM_WORLD);
}
