/* Prints in how many short steps, which follow late ones, a poll made a call about a timer. */
#include <dlfcn.h>
#include <mpi.h>
#include <poll.h>
#include <stdio.h>
#include <sys/syscall.h>

static _Thread_local volatile int touched;

long syscall(long number, long a, long b, long c, long d, long e, long f) {
  static long (*next)(long, ...);
  if (next == NULL) next = dlsym(RTLD_NEXT, "syscall");
  if (number == SYS_timer_settime || number == SYS_timer_delete) touched = 1;
  return next(number, a, b, c, d, e, f);
}

int main(int argc, char** argv) {
  int costly = 0;
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 20000; ++step) {
    const double end_s = MPI_Wtime() + (step % 1000 == 0 ? 0.002 + step * 2e-6 : 20e-6);
    while (MPI_Wtime() < end_s) continue;
    touched = 0;
    poll(NULL, 0, 0);
    costly += touched;
    MPI_Barrier(MPI_COMM_WORLD);
  }
  printf("%d", costly);
  return MPI_Finalize();
}
