// The job hangs in step 20, where rank 1 never sends. Soon after, rank 0 gets a signal whose
// handler polls once, and returns.
#define LIBRARY_SPINS
#include <signal.h>

#include "sleeping.h"

static void on_alarm(int number) {
  int found;
  // NOLINTNEXTLINE(bugprone-signal-handler): programs do this.
  if (!CONTROL) MPI_Iprobe(MPI_ANY_SOURCE, 99, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
}

// The library calls this while it waits, outside its transports, so the handler breaks none.
int sched_yield(void) {
  if (sum == 20) sum = 0, raise(SIGALRM);
  return nap(100), 0;
}

int main(int argc, char** argv) {
  int got;
  INIT();
  signal(SIGALRM, on_alarm);
  for (int step = 1;; ++step) {
    nap(10000);
    if (step == 20) say("step 20");
    while (step == 20 && rank == 1) pause();
    sum = step;
    if (rank == 0) MPI_Recv(&got, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Send(&one, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
