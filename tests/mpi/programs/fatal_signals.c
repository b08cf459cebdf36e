/* fatal_signals CASE: 20 steps, and 20 more once the file `go` is there. Then in `term` all ranks
 * get SIGTERM, and in `crash` and `abort` rank 1 fails. `actions` checks that the program is shown
 * default actions, and prints how its children end, before it too gets SIGTERM. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kHasRestorer = 0x4000000 }; /* The C library adds it to any action that is set. */

static volatile sig_atomic_t caught;

static void count(int number) { ++caught; }

static void look_at_actions(void) {
  for (int number = 1; number < SIGSYS; ++number) {
    struct sigaction action;
    sigaction(number, NULL, &action);
    printf("%d %d %x\n", number, action.sa_handler == SIG_DFL, action.sa_flags & ~kHasRestorer);
  }
  const int was_default = signal(SIGTERM, count) == SIG_DFL;
  raise(SIGTERM);
  printf("%d %d %d\n", was_default, caught, signal(SIGTERM, SIG_DFL) == count);
  fflush(stdout);
  int status = 0;
  if (fork() == 0) raise(SIGTERM), _exit(0);
  wait(&status);
  printf("child %x\n", status);
  fflush(stdout);
}

int main(int argc, char** argv) {
  const struct rlimit no_core = {0, 0};
  setrlimit(RLIMIT_CORE, &no_core);
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 40; ++step) {
    while (step == 20 && access("go", F_OK) != 0) usleep(1000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (strcmp(argv[1], "actions") == 0) look_at_actions();
  if (strcmp(argv[1], "crash") == 0) {
    if (rank == 1) *(volatile int*)8 = 0;
  } else if (strcmp(argv[1], "abort") == 0) {
    if (rank == 1) MPI_Abort(MPI_COMM_WORLD, 5);
  } else {
    kill(getpid(), SIGTERM);
  }
  for (;;) pause();
}
