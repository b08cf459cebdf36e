/* odd_team CASE: late ops of two OpenMP threads, of which the second has a tiny signal stack from
 * before MPI_Init. In `coroutine`, the first works on a stack with no room for a signal. */
#include <mpi.h>
#include <omp.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

static volatile int worked;

static void wait_for_worker(void) {
  while (!worked) continue;
}

/* Just above a page that cannot be touched. */
static stack_t guarded_stack(size_t size) {
  const size_t page = getpagesize();
  char* const memory = mmap(NULL, 3 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
  mprotect(memory, page, PROT_NONE);
  return (stack_t){memory + page, 0, size};
}

int main(int argc, char** argv) {
  const stack_t tiny = guarded_stack(2048), cramped = guarded_stack(512);
  const int on_coroutine = strcmp(argv[1], "coroutine") == 0;
  int level;
#pragma omp parallel num_threads(2)
  if (omp_get_thread_num() == 1) sigaltstack(&tiny, NULL);
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  for (int step = 0; step < 30; ++step) {
    worked = 0;
#pragma omp parallel num_threads(2)
    if (omp_get_thread_num() == 1) {
      if (on_coroutine) sigaltstack(&tiny, NULL);
      const double end_s = omp_get_wtime() + (step % 10 == 9 ? 0.05 : 0.001);
      while (omp_get_wtime() < end_s) continue;
      worked = 1;
    } else if (on_coroutine) {
      ucontext_t outside, inside;
      getcontext(&inside);
      inside.uc_stack = cramped;
      inside.uc_link = &outside;
      makecontext(&inside, wait_for_worker, 0);
      swapcontext(&outside, &inside);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
