// In step 60 rank 1 waits two seconds for a lock on the file `grid`. Meanwhile it is
// stopped for a moment, fifteen times.
#include <fcntl.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/wait.h>

#include "naps.h"

static void read_grid(void) {
  const pid_t self = getpid();
  const int held = open("grid", O_CREAT | O_RDWR, 0600), wanted = open("grid", O_RDWR);
  flock(held, LOCK_EX);
  if (fork() == 0) {
    nap(200000);
    for (int i = 0; i < 15; ++i) {
      if (!CONTROL) kill(self, SIGSTOP), nap(5000), kill(self, SIGCONT);
      nap(115000);
    }
    _exit(0);
  }
  close(held);
  flock(wanted, LOCK_EX);
  wait(NULL);
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 80; ++step) {
    lastin_step(step);
    nap(5000);
    if (step == 60 && rank == 1) read_grid();
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
