/* Small models, chosen by the argument. They sleep, so that they need no core of their own. */
#include <lastin/regions.h>
#include <mpi.h>
#include <omp.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "step_clocks.h"

#if defined __SANITIZE_ADDRESS__ || defined __SANITIZE_THREAD__
#define NAMES_IN_A_STEP 5
#else
#define NAMES_IN_A_STEP 150
#endif

static int rank, ranks;
/* Counted last, so that no frame leaves the stack by a tail call. */
static _Thread_local volatile int returns;

static void __attribute__((noinline)) halo(int tag) {
  double value = 0;
  MPI_Sendrecv_replace(&value, 1, MPI_DOUBLE, (rank + 1) % ranks, tag, (rank + ranks - 1) % ranks,
                       tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  ++returns;
}

static void __attribute__((noinline)) sum(void) {
  double value = 1;
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  ++returns;
}

static void __attribute__((noinline)) spin(long length_us) {
  struct timespec from, now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &from);
  do {
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  } while ((now.tv_sec - from.tv_sec) * 1000000 + (now.tv_nsec - from.tv_nsec) / 1000 < length_us);
}

/* All steps are alike, and the solver makes the only collective. */
static void lone_solver(int step) {
  usleep(4000);
  halo(0);
  usleep(4000);
  halo(0);
  for (volatile int left = 8; left > 0; --left) {
    halo(0);
    sum();
  }
}

/* Rank 1 is always slow in `physics`, and once slower still in `forcing`. */
static void always_slow(int step) {
  lastin_region_begin("forcing");
  usleep(rank == 1 && step == 80 ? 200000 : 200);
  lastin_region_end();
  lastin_region_begin("physics");
  usleep(rank == 1 ? 16000 : 1000);
  lastin_region_end();
  sum();
}

/* Each thread exchanges its own halo, and rank 1's second is late in step 80. The sanitizer
 * cannot see how OpenMP orders the threads. */
static void __attribute__((no_sanitize_thread)) tiles(int step) {
#pragma omp parallel num_threads(2)
  {
    usleep(rank == 1 && omp_get_thread_num() == 1 && step == 80 ? 400000 : 2000);
    halo(omp_get_thread_num());
  }
  sum();
}

/* Rank 1 works between polls in every step, and for 40 ms longer in every fifth from 50 on. */
static void work_and_poll(int step, int ends_in_tests, int in_regions) {
  MPI_Request request;
  int value = 0, done = 0;
  MPI_Irecv(&value, 1, MPI_INT, rank, 1, MPI_COMM_WORLD, &request);
  MPI_Send(&done, 1, MPI_INT, rank, 1, MPI_COMM_WORLD);
  for (int left = rank == 1 && step >= 50 && step % 5 == 0 ? 210 : 10; left > 0; --left) {
    if (in_regions) lastin_region_begin("piece");
    spin(200);
    if (in_regions) lastin_region_end();
    MPI_Iprobe(MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &done, MPI_STATUS_IGNORE);
  }
  while (ends_in_tests && !done) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  if (!ends_in_tests) MPI_Wait(&request, MPI_STATUS_IGNORE);
  mark(step, kArrived);
  sum();
  mark(step, kLeft);
}
static void polls(int step) { work_and_poll(step, 0, 0); }
static void polls_twice(int step) { work_and_poll(step, 1, 0); }
static void poll_with_window(int step, int in_regions) {
  void* base;
  MPI_Win window;
  if (step == 1) MPI_Win_allocate_shared(1, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  work_and_poll(step, 0, in_regions);
}
static void polls_and_window(int step) { poll_with_window(step, 0); }
static void polls_and_regions(int step) { poll_with_window(step, 1); }

/* Rank 0 spins between its polls for rank 1, which is late in step 80. */
static void backoff(int step) {
  MPI_Request request;
  int done = 0;
  if (rank == 1) {
    usleep(step == 80 ? 400000 : 2000);
    MPI_Send(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD);
  } else {
    MPI_Irecv(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD, &request);
    while (!done) {
      spin(200);
      MPI_Iprobe(1, 2, MPI_COMM_WORLD, &done, MPI_STATUS_IGNORE);
      MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    }
    usleep(1000);
  }
  sum();
}

/* In every tenth step from 50 on, rank 0 has polled for 30 ms when it spends 50 on the CPU. The
 * marks of a second thread stand for that piece, and for rank 1's send. */
static void interrupt_polls(int step, int late_us) {
  const int odd = step >= 50 && step % 10 == 0;
  if (rank == 1) {
    usleep(odd ? late_us : 500);
    for (int which = kFirstEnded; which < kMarks; ++which) mark(step, which);
    MPI_Send(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD);
  } else {
    MPI_Request request;
    MPI_Irecv(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD, &request);
    const double began_s = MPI_Wtime();
    volatile int due = odd;
    for (int done = 0; !done; MPI_Test(&request, &done, MPI_STATUS_IGNORE)) {
      if (!due || MPI_Wtime() - began_s < 0.03) continue;
      mark(step, kFirstEnded), mark(step, kSecondBegan);
      spin(50000);
      mark(step, kSecondEnded);
      due = 0;
    }
    usleep(500);
  }
  mark(step, kArrived);
  sum();
  mark(step, kLeft);
}
static void sent_late(int step) { interrupt_polls(step, 75000); }
static void sent_early(int step) { interrupt_polls(step, 40000); }

/* Rank 0 polls for progress while it waits for a flag of rank 1's, which is late in step 80. */
static void flag(int step) {
  static volatile int* done;
  if (step == 1) {
    MPI_Win window;
    MPI_Aint size;
    int unit;
    MPI_Win_allocate_shared(sizeof(int), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &done, &window);
    MPI_Win_shared_query(window, 0, &size, &unit, &done);
    *done = 0;
    sum();
  }
  if (rank == 1) {
    usleep(step == 80 ? 400000 : 2000);
    MPI_Send(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD);
    *done = step;
  } else {
    MPI_Request request;
    int found;
    MPI_Irecv(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD, &request);
    while (*done < step) spin(100), MPI_Iprobe(1, 2, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    usleep(1000);
  }
  sum();
}

/* One wait is for hundreds of tags from each rank, of which the last is late in step 80. */
static void many_tags(int step) {
  enum { kTags = 300 };
  MPI_Request requests[2 * kTags * ranks], *next = requests, *send = next + kTags * ranks;
  usleep(rank == ranks - 1 && step == 80 ? 400000 : 1000);
  for (int peer = 0; peer < ranks; ++peer) {
    for (int tag = 0; tag < kTags; ++tag) {
      MPI_Irecv(NULL, 0, MPI_INT, peer, tag, MPI_COMM_WORLD, next++);
      MPI_Isend(NULL, 0, MPI_INT, peer, tag, MPI_COMM_WORLD, send++);
    }
  }
  MPI_Waitall(send - requests, requests, MPI_STATUSES_IGNORE);
  usleep(rank == 0 ? 5000 : 0);
  sum();
}

/* Each communicator has a name of its own. */
static void names(int step) {
  for (int i = 0; i < NAMES_IN_A_STEP; ++i) {
    MPI_Comm own;
    char name[32];
    MPI_Comm_dup(MPI_COMM_WORLD, &own);
    sprintf(name, "solve%d.%d", step, i);
    MPI_Comm_set_name(own, name);
    MPI_Barrier(own);
    MPI_Comm_free(&own);
  }
}

static void bare(int step) {
  for (int i = 0; i < 50000; ++i) MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
#define IS(model) (strcmp(argv[1], #model) == 0)
#define STEP_OF(model) IS(model) ? model:
  int provided;
  MPI_Init_thread(&argc, &argv, IS(tiles) ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  void (*const take_step)(int) = STEP_OF(lone_solver) STEP_OF(always_slow) STEP_OF(tiles)
      STEP_OF(polls) STEP_OF(polls_twice) STEP_OF(polls_and_window) STEP_OF(polls_and_regions)
          STEP_OF(sent_late) STEP_OF(sent_early) STEP_OF(backoff) STEP_OF(flag) STEP_OF(many_tags)
              STEP_OF(names) bare;
  start_clocks(101);
  mark(0, kArrived);
  mark(0, kLeft);
  for (int step = 1; step <= 100; ++step) {
    lastin_step(step);
    take_step(step);
  }
  write_clocks(rank, 101);
  return MPI_Finalize();
}
