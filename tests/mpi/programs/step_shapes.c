/* Steps whose numbers or causes are easy to get wrong: step_shapes SHAPE. They count from 1. */
#include <lastin/regions.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "step_clocks.h"

enum { kSteps = 60, kLateStep = 40, kLateUs = 400000 };

static int rank;

#define ROUTINE static __attribute__((noinline, optimize("no-optimize-sibling-calls"))) void

ROUTINE agree(void) {
  int all[64];
  MPI_Allgather(&rank, 1, MPI_INT, all, 1, MPI_INT, MPI_COMM_WORLD);
}

ROUTINE work(int step) {
  usleep(step == kLateStep && rank == 1 ? kLateUs : 2000);
  mark(step, kArrived);
}

ROUTINE call_first(int only_rank_0) {
  for (int step = 1; step <= kSteps; step++) {
    if (rank == 0 || !only_rank_0) lastin_step(step);
    agree();
    work(step);
  }
}

/* Long enough to be taken for the main loop. */
ROUTINE marks_after_set_up(void) {
  for (int turn = 0; turn < 80; turn++) {
    usleep(100000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  call_first(0);
}

ROUTINE bare(int persistent) {
  MPI_Request request = MPI_REQUEST_NULL;
#if MPI_VERSION >= 4
  if (persistent) MPI_Barrier_init(MPI_COMM_WORLD, MPI_INFO_NULL, &request);
#endif
  for (int step = 1; step <= 5 * kSteps; step++) {
    lastin_step(step);
    if (request != MPI_REQUEST_NULL) {
      MPI_Start(&request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else {
      agree();
    }
    lastin_step(step - 1);
    agree();
  }
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
}

ROUTINE far_apart(void) {
  for (long step = 1; step <= kSteps; step++) {
    lastin_step(step * 86400 + (step >= 30 ? 1L << 62 : 0));
    work((int)step);
    agree();
  }
}

static MPI_Comm own_world(void) {
  static MPI_Comm own = MPI_COMM_NULL;
  if (own == MPI_COMM_NULL) MPI_Comm_dup(MPI_COMM_WORLD, &own);
  return own;
}

ROUTINE lazy(void) {
  for (int step = 1; step <= kSteps; step++) {
    work(step);
    MPI_Barrier(own_world());
  }
}

ROUTINE unmarked_call_first(void) {
  MPI_Barrier(MPI_COMM_WORLD);
  for (int step = 1; step <= 10; step++) {
    agree();
    usleep(step == 4 && rank == 1 ? 2 * kLateUs : kLateUs / 2);
    mark(step, kArrived);
  }
}

/* The world has a collective only in the first steps. */
ROUTINE moving(void) {
  for (int step = 1; step <= 3 * kSteps; step++) {
    lastin_step(step);
    if (step <= kSteps / 2) usleep(10000);
    work(step);
    step <= kSteps / 2 ? agree() : (void)MPI_Barrier(own_world());
  }
}

ROUTINE numbered_regions(void) {
  for (int step = 1; step <= 6000; step++) {
    char name[32];
    snprintf(name, sizeof name, "step %d", step);
    lastin_region_begin(name);
    usleep(100);
    agree();
    lastin_region_end();
  }
}

ROUTINE output(int step, int length_us) {
  MPI_Bcast(&length_us, 0, MPI_INT, 0, MPI_COMM_WORLD);
  usleep(length_us);
  mark(step, kArrived);
  MPI_Reduce(&rank, &length_us, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
}

/* Rank 1's output is slow by itself at first, and later only a little slower than the others'. */
ROUTINE slow_once(void) {
  for (int step = 1; step <= kSteps; step++) {
    usleep(2000);
    if (step == 20) output(step, rank == 1 ? kLateUs : 0);
    if (step == 40) output(step, kLateUs + (rank == 1 ? 10000 : 0));
    agree();
  }
}

/* Three times, rank 1 stops both ranks while it is at work and rank 0 waits for it. */
ROUTINE suspended(void) {
  int pids[2];
  MPI_Allgather(&(int){getpid()}, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  for (int step = 1; step <= kSteps; step++) {
    usleep(2000);
    if (rank == 1 && step % 10 == 0 && step >= kLateStep) {
      usleep(20000);
      printf("%d %d\n", pids[0], pids[1]);
      fflush(stdout);
      kill(pids[0], SIGSTOP);
      raise(SIGSTOP);
      usleep(50000);
    }
    agree();
  }
}

ROUTINE produce(volatile int* flag, int step) {
  work(step);
  *flag = step;
}

ROUTINE consume(const volatile int* flag, int step) {
  while (*flag < step) continue;
}

/* Rank 0 waits for rank 1 with no call. */
ROUTINE spinning(void) {
  int* flag;
  MPI_Win window;
  MPI_Win_allocate_shared(sizeof *flag, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
  *flag = 0;
  MPI_Win_shared_query(window, 1, &(MPI_Aint){0}, &(int){0}, &flag);
  MPI_Win_fence(0, window);
  for (int step = 1; step <= kSteps; step++) {
    rank == 1 ? produce(flag, step) : consume(flag, step);
    if (rank == 0) usleep(500);
    agree();
  }
  MPI_Win_free(&window);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char* shape = argv[1];
  start_clocks(3 * kSteps + 1);
  if (!strcmp(shape, "call_first") || !strcmp(shape, "one_marks")) call_first(shape[0] == 'o');
  if (!strcmp(shape, "bare") || !strcmp(shape, "persistent")) bare(shape[0] == 'p');
  if (!strcmp(shape, "far_apart")) far_apart();
  if (!strcmp(shape, "marks_after_set_up")) marks_after_set_up();
  if (!strcmp(shape, "lazy")) lazy();
  if (!strcmp(shape, "unmarked_call_first")) unmarked_call_first();
  if (!strcmp(shape, "moving")) moving();
  if (!strcmp(shape, "numbered_regions")) numbered_regions();
  if (!strcmp(shape, "slow_once")) slow_once();
  if (!strcmp(shape, "suspended")) suspended();
  if (!strcmp(shape, "spinning")) spinning();
  MPI_Finalize();
  write_clocks(rank, kSteps);
}
