/* Starts all of its thread's perf events, as a program that counts its own cycles may, and prints
 * how often its process then slept in 200 ms of short ops. */
#include <mpi.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/resource.h>

static long sleeps(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_nvcsw;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const long before = sleeps();
  for (int step = 0; step < 400; ++step) {
    if (step % 40 == 0) prctl(PR_TASK_PERF_EVENTS_ENABLE);
    for (const double end = MPI_Wtime() + 0.0005; MPI_Wtime() < end;) continue;
    MPI_Barrier(MPI_COMM_WORLD);
  }
  printf("%ld", sleeps() - before);
  return MPI_Finalize();
}
