/* Steps that end in a sum over the world, and what the program's own clocks say about them.
 *
 * Rank 0 prints a line for each step that has a label, took over 0.5 ms or lost a rank that much:
 * the label, the generation, the rank that was delayed on purpose or -1, the last rank, the step's
 * end and length, and three figures for each rank about the time since its previous arrival. First
 * come the times that the ranks spent off their cores or in interrupts, then those for which the
 * program's own delay or hog ran there, then those for which they were queued behind another
 * thread. Then comes the time by which the last rank arrived after all others, and last how long
 * each had already waited in the previous sum when the step began. Times are in ns.
 *
 * A program that defines TELLS_STOLEN_TIME has two more figures: how often each rank slept, and its
 * time off the core alone. A fault test's program does not, since stolen time excuses nothing
 * there.
 */
#pragma once

#include <mpi.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "scheduler.h"

enum { kMostRanks = 64, kMicro = 1000, kMilli = 1000000, kGapNs = 20 * kMicro };
enum { kArrival, kLost, kInjected, kQueued, kSleeps, kOffCore, kMostColumns };
#ifdef TELLS_STOLEN_TIME
enum { kColumns = kMostColumns };
#else
enum { kColumns = kSleeps };
#endif

static int world_rank, size;
static cpu_set_t own_core;
static int schedstat;
static long long notable_loss_ns = kMilli / 2; /* A program may want lesser ones printed too. */
/* A program whose ops differ only in their spinning sets this. Any time beyond that and the
 * shortest rest is then a loss, since a stall on the CPU clock can fall outside the spinning. */
static long long shortest_op_ns;
static long long spun_in_step_ns;
static long long interrupted_ns; /* In this step's work. An interrupt is on the CPU clock. */
/* So far. A program whose hog is another process points this at memory that they share. */
static volatile long long* injected_ns = &(long long){0};

/* Like real work, it does not make up for time that it has lost. */
static void spin(long long length_ns) {
  spun_in_step_ns += length_ns;
  for (long long before_ns = read_ns(CLOCK_MONOTONIC), now_ns; length_ns > 0; before_ns = now_ns) {
    now_ns = read_ns(CLOCK_MONOTONIC);
    if (now_ns - before_ns < kGapNs) {
      length_ns -= now_ns - before_ns;
    } else {
      interrupted_ns += now_ns - before_ns;
    }
  }
}

/* Binds each rank to a core, as batch systems do. */
static void begin_steps(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  own_core = core_of(world_rank);
  sched_setaffinity(0, sizeof own_core, &own_core);
  schedstat = open_schedstat();
  static char lines[1 << 24];
  setvbuf(stdout, lines, _IOFBF, sizeof lines);
}

static void read_clocks(long long* now) {
  const long long cpu_ns = read_ns(CLOCK_THREAD_CPUTIME_ID);
  now[kArrival] = read_ns(CLOCK_MONOTONIC);
  now[kLost] = now[kOffCore] = now[kArrival] - cpu_ns;
  now[kInjected] = *injected_ns;
}

/* Returns the most that any rank lost. */
static long long end_step(const char* label, int delayed) {
  static long long generation, triggered_ns, left_ns, before[kMostColumns], waited_ns[kMostRanks];
  long long all[kMostRanks][kColumns] = {{0}};
  long long* const own = all[world_rank];
  long long now[kMostColumns] = {[kQueued] = before[kQueued], [kSleeps] = before[kSleeps]};
  read_clocks(now);
  /* The file takes too long to read in every step. */
  if (now[kLost] - before[kLost] > kGapNs) {
    now[kQueued] = read_queued_ns(schedstat);
#ifdef TELLS_STOLEN_TIME
    now[kSleeps] = read_sleeps();
#endif
    read_clocks(now);
  }
  own[kArrival] = now[kArrival];
  for (int column = kLost; column < kColumns; ++column) {
    own[column] = now[column] - before[column];
    before[column] = now[column];
  }
  if (left_ns > 0) {
    const long long op_ns = own[kArrival] - left_ns - spun_in_step_ns;
    if (op_ns < shortest_op_ns) shortest_op_ns = op_ns;
    /* Nothing has told whether so short a time off the core was lastin's. */
    interrupted_ns = op_ns - shortest_op_ns - (own[kLost] > kGapNs ? 0 : own[kLost]);
  }
  if (interrupted_ns > own[kLost]) own[kLost] = interrupted_ns;
  interrupted_ns = spun_in_step_ns = 0;
  MPI_Allreduce(MPI_IN_PLACE, all, kColumns * size, MPI_LONG_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (shortest_op_ns > 0) left_ns = read_ns(CLOCK_MONOTONIC);

  int last = 0;
  long long most_lost_ns = 0;
  for (int rank = 0; rank < size; ++rank) {
    if (all[rank][kArrival] > all[last][kArrival]) last = rank;
    if (all[rank][kLost] > most_lost_ns) most_lost_ns = all[rank][kLost];
  }
  const long long length_ns = all[last][kArrival] - triggered_ns;
  const int notable = label != NULL || length_ns > kMilli / 2 || most_lost_ns > notable_loss_ns;
  if (world_rank == 0 && generation > 0 && notable) {
    printf("%s %lld %d %d %lld %lld", label != NULL ? label : "-", generation, delayed, last,
           all[last][kArrival], length_ns);
    for (int column = kLost; column < kColumns; ++column) {
      for (int rank = 0; rank < size; ++rank) printf(" %lld", all[rank][column]);
    }
    long long second_ns = triggered_ns;
    for (int rank = 0; rank < size; ++rank) {
      if (rank != last && all[rank][kArrival] > second_ns) second_ns = all[rank][kArrival];
    }
    printf(" %lld", all[last][kArrival] - second_ns);
    for (int rank = 0; rank < size; ++rank) printf(" %lld", waited_ns[rank]);
    printf("\n");
  }
  triggered_ns = all[last][kArrival];
  for (int rank = 0; rank < size; ++rank) waited_ns[rank] = triggered_ns - all[rank][kArrival];
  ++generation;
  return most_lost_ns;
}
