/* Prints how many bytes of its stack a task has used, whose calls come from new places, and whose
 * work is once overdue. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <ucontext.h>

static char stack[1 << 18];

static void task(void) {
  for (int step = 0; step < 20; ++step) {
    for (const double began = MPI_Wtime(); step == 15 && MPI_Wtime() - began < 0.1;) continue;
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

int main(int argc, char** argv) {
  static ucontext_t outer, inner;
  MPI_Init(&argc, &argv);
  memset(stack, 0x5a, sizeof stack);
  getcontext(&inner);
  inner.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
  inner.uc_link = &outer;
  makecontext(&inner, task, 0);
  swapcontext(&outer, &inner);
  size_t untouched = 0;
  while (stack[untouched] == 0x5a) ++untouched;
  printf("%zu\n", sizeof stack - untouched);
  return MPI_Finalize();
}
