// beside_late_ops CASE: what a second thread does while the first has late ops.
//   sleeper    It polls, and is sent SIGURG. The status is 3 if that ends a poll.
//   coroutine  It works on a stack of its own making, which has under 1 KB left.
#include <omp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>

#include "sleeping.h"

static volatile int over, cut;

static void* sleep_on(void* unused) {
  while (!over) cut |= poll(NULL, 0, 5) < 0;
  return NULL;
}

static void spin(void) {
  while (!over) continue;
}

static void* work_in_coroutine(void* unused) {
  enum { kGuardBytes = 65536 };
  char* const guard = mmap(NULL, 2 * (size_t)kGuardBytes, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(guard, kGuardBytes, PROT_NONE);
  ucontext_t own;
  ucontext_t inner;
  getcontext(&inner);
  inner.uc_stack = (stack_t){guard + kGuardBytes, 0, CONTROL ? kGuardBytes : 512};
  inner.uc_link = &own;
  makecontext(&inner, spin, 0);
  swapcontext(&own, &inner);
  return NULL;
}

int main(int argc, char** argv) {
  const int sleeps = strcmp(argv[1], "sleeper") == 0;
  pthread_t second;
  omp_set_num_threads(1);  // Other threads are sampled only in a program that has OpenMP.
  INIT();
  pthread_create(&second, NULL, sleeps ? sleep_on : work_in_coroutine, NULL);
  for (int step = 0; step < 100 && !cut; ++step) {
    for (const double end = MPI_Wtime() + (step % 10 == 9 ? 0.1 : 0); MPI_Wtime() < end;) {
      if (sleeps && !CONTROL) pthread_kill(second, SIGURG);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  over = 1;
  pthread_join(second, NULL);
  MPI_Finalize();
  return cut ? 3 : 0;
}
