/* Prints how often it found a signal that nobody sent, in late ops that block signals by turns. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

static void work(double seconds) {
  for (const double end = MPI_Wtime() + seconds; MPI_Wtime() < end;) continue;
}

int main(int argc, char** argv) {
  sigset_t all, before, pending;
  int found = 0;
  sigfillset(&all);
  MPI_Init(&argc, &argv);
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
