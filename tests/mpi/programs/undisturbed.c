// Ops that are overdue again and again, among calls that any signal would cut short. It fails if
// one is, or if its own timer or handlers notice anything.
//
//   undisturbed plain|own_signal|held_signal
#define _GNU_SOURCE
#include <mpi.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/select.h>
#include <sys/time.h>
#include <time.h>

static volatile sig_atomic_t urgent_signals;
static volatile sig_atomic_t profile_signals;

static void count(int signal) { ++*(signal == SIGURG ? &urgent_signals : &profile_signals); }

static void require(int condition, const char* what) {
  if (condition) return;
  perror(what);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static void compute_for(double seconds) {
  for (const double until_s = MPI_Wtime() + seconds; MPI_Wtime() < until_s;) continue;
}

// It runs for most of the time, so it is signalled, and is always about to block.
__attribute__((noinline)) void nap_often(double seconds) {
  const struct timespec nap = {0, 1000};
  sigset_t none;
  sigemptyset(&none);
  for (const double until_s = MPI_Wtime() + seconds; MPI_Wtime() < until_s;) {
    compute_for(50e-6);
    require(nanosleep(&nap, NULL) == 0, "nanosleep");
    compute_for(50e-6);
    require(ppoll(NULL, 0, &nap, &none) == 0, "ppoll");
    compute_for(50e-6);
    require(select(0, NULL, NULL, NULL, &(struct timeval){0, 1}) == 0, "select");
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  // The usual slack of 50 us would make the naps as long as the work between them.
  require(prctl(PR_SET_TIMERSLACK, 15000UL) == 0, "prctl");
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sigset_t urgent;
  sigemptyset(&urgent);
  sigaddset(&urgent, SIGURG);
  for (int step = 0; step < 240; ++step) {
    // By then lastin has used the signal.
    if (step == 42 && strcmp(argv[1], "own_signal") == 0) signal(SIGURG, count);
    if (step == 42 && strcmp(argv[1], "held_signal") == 0) sigprocmask(SIG_BLOCK, &urgent, NULL);
    if (rank == 1 && step % 4 == 3) nap_often(0.02);
    compute_for(0.001);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  sigset_t pending;
  sigpending(&pending);
  require(urgent_signals == 0 && !sigismember(&pending, SIGURG), "a signal that nobody sent");

  signal(SIGPROF, count);
  setitimer(ITIMER_PROF, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL);
  for (const double until_s = MPI_Wtime() + 10; profile_signals < 5;) {
    require(MPI_Wtime() < until_s, "the program's own timer");
  }
  setitimer(ITIMER_PROF, &(struct itimerval){{0, 0}, {0, 0}}, NULL);
  MPI_Finalize();
  return 0;
}
