// Delays of many kinds, each in a function of its own, on the last rank and in every fifth step,
// unless EVERY says otherwise.
//
//   states KIND STEPS [DELAY_MS [EVERY]]
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "step_clocks.h"

#define KEPT __attribute__((noinline))
// So that the call before it keeps its caller's frame.
#define NOT_LAST() __asm__ volatile("")

enum { kFirstDelay = 20, kDelayEvery = 5, kChunkBytes = 1 << 16 };

static double delay_s = 0.012;
static int pipe_ends[2];
static sem_t neighbour_may_run;

static double now_s(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

static inline __attribute__((always_inline)) void compute_for(double seconds) {
  const double until_s = now_s(CLOCK_THREAD_CPUTIME_ID) + seconds;
  while (now_s(CLOCK_THREAD_CPUTIME_ID) < until_s) {
    for (volatile int i = 0; i < 5000; ++i) continue;
  }
}

KEPT void physics(double seconds) { compute_for(seconds); }

KEPT void in_sleep(void) {
  usleep((useconds_t)(delay_s * 1e6));
  NOT_LAST();
}

// Its caller can be found only through a frame pointer, beyond what earlier calls have left.
KEPT void with_array(int size) {
  volatile char array[size];
  array[0] = 1;
  usleep((useconds_t)(delay_s * 1e6));
  array[size - 1] = 1;
}
KEPT void in_array(void) {
  with_array(4096 + (int)(delay_s * 1000));
  NOT_LAST();
}

KEPT void in_write(void) {
  static char bytes[2 * kChunkBytes];
  if (write(pipe_ends[1], bytes, sizeof bytes) != sizeof bytes) abort();
}

KEPT void in_stop(void) {
  if (write(pipe_ends[1], "", 1) != 1) abort();
  raise(SIGSTOP);
  NOT_LAST();
}

KEPT void in_faults(void) {
  const size_t size = 1 << 20;
  for (const double until_s = now_s(CLOCK_THREAD_CPUTIME_ID) + delay_s;
       now_s(CLOCK_THREAD_CPUTIME_ID) < until_s;) {
    volatile char* pages =
        mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (size_t i = 0; i < size; i += 4096) pages[i] = 1;
    munmap((void*)pages, size);
  }
}

// Nearly all its time is spent inside a call that the signal keeps out of.
KEPT void in_polls(void) {
  enum { kFiles = 900 };
  static struct pollfd files[kFiles];
  for (const double until_s = now_s(CLOCK_THREAD_CPUTIME_ID) + delay_s;
       now_s(CLOCK_THREAD_CPUTIME_ID) < until_s;) {
    for (int i = 0; i < 20; ++i) poll(files, kFiles, 0);
  }
}

KEPT void between_polls(void) { compute_for(20e-6); }
KEPT void in_work(void) {
  for (const double until_s = now_s(CLOCK_THREAD_CPUTIME_ID) + delay_s;
       now_s(CLOCK_THREAD_CPUTIME_ID) < until_s;) {
    between_polls();
    poll(NULL, 0, 0);
  }
}

KEPT void in_subnormals(void) {
  volatile double tiny = 1e-310;
  for (const double until_s = now_s(CLOCK_THREAD_CPUTIME_ID) + delay_s;
       now_s(CLOCK_THREAD_CPUTIME_ID) < until_s;) {
    for (int i = 0; i < 1000; ++i) tiny = tiny * 1.0000001;
  }
}

// Reading the CPU clock would let the scheduler in between ticks, which computing never does.
static inline __attribute__((always_inline)) void share_the_core(void) {
  for (const double until_s = now_s(CLOCK_MONOTONIC) + 4 * delay_s;
       now_s(CLOCK_MONOTONIC) < until_s;) {
    for (volatile int i = 0; i < 5000; ++i) continue;
  }
}

// Three others share its core, so it loses three times what it computes.
KEPT void in_neighbour(void) {
  for (int i = 0; i < 3; ++i) sem_post(&neighbour_may_run);
  share_the_core();
}

static void* be_a_neighbour(void* unused) {
  while (sem_wait(&neighbour_may_run) == 0) share_the_core();
  return unused;
}

static void start_neighbours(void) {
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  sched_setaffinity(0, sizeof core, &core);
  sem_init(&neighbour_may_run, 0, 0);
  pthread_t thread;
  for (int i = 0; i < 3; ++i) pthread_create(&thread, NULL, be_a_neighbour, NULL);
}

// A slow disk, or whoever ends a stop. It goes when its pipe is closed.
static void start_other_end(int stops) {
  static char bytes[2 * kChunkBytes];
  const pid_t rank = getpid();
  if (pipe(pipe_ends) != 0) abort();
  fcntl(pipe_ends[1], F_SETPIPE_SZ, kChunkBytes);
  if (fork() != 0) return;
  close(pipe_ends[1]);
  while (read(pipe_ends[0], bytes, 1) == 1) {
    usleep((useconds_t)(delay_s * 1e6));
    if (stops) kill(rank, SIGCONT);
    for (size_t got = 1; !stops && got < sizeof bytes;) {
      got += (size_t)read(pipe_ends[0], bytes, sizeof bytes - got);
    }
  }
  _exit(0);
}

int main(int argc, char** argv) {
  static const struct {
    const char* name;
    void (*delay)(void);
    double physics_s;
  } kinds[] = {{"sleep", in_sleep, 0.001},         {"array", in_array, 0.001},
               {"write", in_write, 0.001},         {"stop", in_stop, 0.001},
               {"faults", in_faults, 0.001},       {"subnormals", in_subnormals, 0.001},
               {"neighbour", in_neighbour, 0.001}, {"early_sleep", in_sleep, 0.02},
               {"polls", in_polls, 0.001},         {"work", in_work, 0.001}};
  size_t kind = 0;
  while (strcmp(kinds[kind].name, argv[1]) != 0) ++kind;
  const long steps = strtol(argv[2], NULL, 10);
  if (argc > 3) delay_s = strtod(argv[3], NULL) / 1000;
  const long every = argc > 4 ? strtol(argv[4], NULL, 10) : kDelayEvery;
  start_clocks(steps);
  if (kinds[kind].delay == in_write || kinds[kind].delay == in_stop) {
    start_other_end(kinds[kind].delay == in_stop);
  }

  int rank = 0;
  int ranks = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  if (rank == ranks - 1 && kinds[kind].delay == in_neighbour) start_neighbours();
  for (long step = 0; step < steps; ++step) {
    if (rank == ranks - 1 && step >= kFirstDelay && (step - kFirstDelay) % every == 0) {
      kinds[kind].delay();
    }
    physics(kinds[kind].physics_s);
    mark(step, kArrived);
    MPI_Barrier(MPI_COMM_WORLD);
    mark(step, kLeft);
  }
  MPI_Finalize();
  write_clocks(rank, steps);
  return 0;
}
