// The program's own account of its steps, which tests/e2e/step_clocks.py reads.
//
// Each rank leaves a file clocks.RANK. It has a line for each step, with the wall clock and the
// thread's CPU clock at each mark, in ns. Both are 0 for a mark that the program does not make.
#pragma once

#include <stdio.h>
#include <stdlib.h>
#include <time.h>

// The last three are for a rank of two OpenMP threads.
enum Mark { kArrived, kLeft, kFirstEnded, kSecondBegan, kSecondEnded, kMarks };

struct Clocks {
  struct timespec wall, cpu;
};

static struct Clocks (*step_clocks)[kMarks];

static void start_clocks(long steps) {
  step_clocks = calloc((size_t)steps, sizeof *step_clocks);
  if (step_clocks == NULL) abort();
}

// The CPU clock comes first, since the thread may lose its core in that system call.
static void mark(long step, enum Mark which) {
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &step_clocks[step][which].cpu);
  clock_gettime(CLOCK_MONOTONIC, &step_clocks[step][which].wall);
}

static long long in_ns(struct timespec time) { return time.tv_sec * 1000000000LL + time.tv_nsec; }

static void write_clocks(int rank, long steps) {
  char name[32];
  snprintf(name, sizeof name, "clocks.%d", rank);
  FILE* file = fopen(name, "w");
  if (file == NULL) abort();
  for (long step = 0; step < steps; ++step) {
    for (int which = 0; which < kMarks; ++which) {
      const struct Clocks* clocks = &step_clocks[step][which];
      fprintf(file, "%lld %lld ", in_ns(clocks->wall), in_ns(clocks->cpu));
    }
    fputc('\n', file);
  }
  if (fclose(file) != 0) abort();
}
