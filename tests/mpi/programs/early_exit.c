/* early_exit CASE [FILE]: rank 1 leaves after 20 steps, once FILE is there, without
 * MPI_Finalize. In `unheld` its status
 * is 3, or 9 if its exit goes to sleep. In `allowed` the others then finalize.
 * In `on_cue` all exit with 3, one step after the file `go` is made. `in_step` looks at the
 * process when its exit goes to sleep. */
#include <dlfcn.h>
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static volatile int leaving, finalizing, in_step;
static volatile long beats;

static void* beat(void* unused) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, NULL);
  for (;; ++beats) usleep(100);
}

/* Its status says whether the exit has nothing left to do: 4 if so. */
static void check_exit(void) {
  struct stat log;
  usleep(100000);
  const long before = beats;
  usleep(100000);
  _exit(stat("log", &log) != 0 || log.st_size == 0 ? 10 : beats != before ? 11 : 4);
}

/* The probe waits for its agent by this call. */
int poll(struct pollfd* files, nfds_t count, int limit_ms) {
  const struct timespec limit = {limit_ms / 1000, limit_ms % 1000 * 1000000L};
  if (leaving && limit_ms != 0 && gettid() == getpid()) in_step ? check_exit() : _exit(9);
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
  while (argc > 2 && access(argv[2], F_OK) != 0) usleep(1000);
  if (finalizing) return rank == 1 ? 0 : (MPI_Finalize(), 8);
  pthread_t monitor;
  in_step = strcmp(argv[1], "in_step") == 0 && rank == 1;
  if (in_step) fputs("it blew up", fopen("log", "w")), pthread_create(&monitor, NULL, beat, NULL);
  leaving = rank == 1;
  if (leaving) exit(3);
  MPI_Barrier(MPI_COMM_WORLD);
}
