/* Steps that end in a sum over the world, and what the program's own clocks say about them.
 *
 * Rank 0 prints a line for each step that has a label or took over 0.5 ms: the label, the
 * generation, the rank that was delayed on purpose or -1, the last rank, the step's end and length,
 * and how much of the time since its previous arrival each rank spent off its core, or in
 * interrupts. Times are in ns. */
#pragma once

#include <mpi.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kMostRanks = 64, kMicro = 1000, kMilli = 1000000 };

static int world_rank, size;
static cpu_set_t own_core;
static long long interrupted_ns; /* In this step's work. An interrupt is on the CPU clock. */

static long long read_ns(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

/* Like real work, it does not make up for time that it has lost. */
static void spin(long long length_ns) {
  for (long long before_ns = read_ns(CLOCK_MONOTONIC), now_ns; length_ns > 0; before_ns = now_ns) {
    now_ns = read_ns(CLOCK_MONOTONIC);
    if (now_ns - before_ns < 20 * kMicro) {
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
  sched_getaffinity(0, sizeof own_core, &own_core);
  int core = -1;
  for (int left = world_rank % CPU_COUNT(&own_core); left >= 0;) {
    left -= CPU_ISSET(++core, &own_core);
  }
  CPU_ZERO(&own_core);
  CPU_SET(core, &own_core);
  sched_setaffinity(0, sizeof own_core, &own_core);
  static char lines[1 << 24];
  setvbuf(stdout, lines, _IOFBF, sizeof lines);
}

/* Returns the most that any rank lost. */
static long long end_step(const char* label, int delayed) {
  static long long generation, triggered_ns, off_core_ns;
  long long all[kMostRanks][2] = {{0}};
  const long long cpu_ns = read_ns(CLOCK_THREAD_CPUTIME_ID);
  all[world_rank][0] = read_ns(CLOCK_MONOTONIC);
  all[world_rank][1] = all[world_rank][0] - cpu_ns - off_core_ns;
  off_core_ns += all[world_rank][1];
  if (interrupted_ns > all[world_rank][1]) all[world_rank][1] = interrupted_ns;
  interrupted_ns = 0;
  MPI_Allreduce(MPI_IN_PLACE, all, 2 * size, MPI_LONG_LONG, MPI_SUM, MPI_COMM_WORLD);

  int last = 0;
  long long most_lost_ns = 0;
  for (int rank = 0; rank < size; ++rank) {
    if (all[rank][0] > all[last][0]) last = rank;
    if (all[rank][1] > most_lost_ns) most_lost_ns = all[rank][1];
  }
  const long long length_ns = all[last][0] - triggered_ns;
  if (world_rank == 0 && generation > 0 && (label != NULL || length_ns > kMilli / 2)) {
    printf("%s %lld %d %d %lld %lld", label != NULL ? label : "-", generation, delayed, last,
           all[last][0], length_ns);
    for (int rank = 0; rank < size; ++rank) printf(" %lld", all[rank][1]);
    putchar('\n');
  }
  triggered_ns = all[last][0];
  ++generation;
  return most_lost_ns;
}
