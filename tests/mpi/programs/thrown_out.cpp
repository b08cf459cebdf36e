// A handler throws out of a sleep in each step, and some steps then work for long.
#include <mpi.h>
#include <sys/time.h>
#include <unistd.h>

#include <csignal>

extern "C" [[gnu::noinline]] void work_after_throw() {
  for (const double end = MPI_Wtime() + 0.1; MPI_Wtime() < end;) {
    for (int i = 0; i < 10'000; ++i) asm volatile("");
  }
}

int main(int argc, char** argv) {
  sigset_t alarm;
  sigset_t open;
  sigemptyset(&alarm);
  sigaddset(&alarm, SIGALRM);
  sigprocmask(SIG_BLOCK, &alarm, &open);  // So it comes only in the sleep, and to this thread.
  MPI_Init(&argc, &argv);
  std::signal(SIGALRM, [](int number) { throw number; });
  for (int step = 0; step < 60; ++step) {
    try {
      const itimerval soon{{}, {0, 1'000}};
      setitimer(ITIMER_REAL, &soon, nullptr);
      sigsuspend(&open);
    } catch (int) {
      if (step >= 20 && step % 10 == 0) work_after_throw();
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
