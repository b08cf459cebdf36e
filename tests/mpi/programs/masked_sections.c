/* Prints how often it found a signal that nobody sent, in late ops that block signals by turns.
 * With an argument the ops are on time, and block them in a way that no library can see. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static void work(double seconds) {
  for (const double end = MPI_Wtime() + seconds; MPI_Wtime() < end;) continue;
}

/* A run that took longer than one of the last few may have been overdue, and does not count. */
static int found_on_time(void) {
  enum { kSteps = 80, kMaskBytes = 8 };
  const double usual_s = 0.02;
  sigset_t all, before, pending;
  int found = 0;
  sigfillset(&all);
  for (int step = 0; step < kSteps; ++step) {
    const double began_s = MPI_Wtime();
    MPI_Barrier(MPI_COMM_WORLD);
    int in_step = 0;
    for (int left = 10; left > 0; --left) {
      work(usual_s / 20);
      syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all, &before, kMaskBytes);
      work(usual_s / 20);
      sigpending(&pending);
      in_step += sigismember(&pending, SIGURG);
      syscall(SYS_rt_sigprocmask, SIG_SETMASK, &before, NULL, kMaskBytes);
    }
    if (step >= 5 && MPI_Wtime() - began_s < usual_s + 0.001) found += in_step;
  }
  return found;
}

int main(int argc, char** argv) {
  sigset_t all, before, pending;
  int found = 0;
  sigfillset(&all);
  MPI_Init(&argc, &argv);
  if (argc > 1) return printf("%d", found_on_time()), MPI_Finalize();
  for (int step = 0; step < 400 && found == 0; ++step) {
    for (int left = step % 10 == 9 ? 10 : 0; left > 0; --left) {
      work(0.003);
      pthread_sigmask(SIG_BLOCK, &all, &before);
      work(0.002);
      sigpending(&pending);
      found += sigismember(&pending, SIGURG);
      pthread_sigmask(SIG_SETMASK, &before, NULL);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  printf("%d", found);
  return MPI_Finalize();
}
