/* A witness: the time that a rank lost, by its own wall and CPU clocks. bench/mpi/losses.py reads
 * it.
 *
 * The rank's time is cut into laps. A lap of known length loses what it takes beyond that, whatever
 * the reason. One that may wait in MPI loses its time off the core. PREFIX.RANK.lost gets a line
 * for each lap that lost time: its start, its end and the loss in ns, 1 if that was on purpose, and
 * how much of it a hypervisor stole. Time is stolen if the thread was neither running, nor in the
 * run queue, nor asleep. Of a lap with a sleep of unknown length, none counts as stolen. */
#pragma once

#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "scheduler.h"

enum { kMostLosses = 1 << 17, kLeastLossNs = 5000, kLeastStolenNs = 250000 };

struct Clocks {
  long long cpu_ns, wall_ns, sleeps;
};

struct Loss {
  long long from_ns, to_ns, lost_ns;
  int on_purpose;
  long long stolen_ns;
  long long queued_ns; /* Of a long loss, the part in the run queue. */
};

static struct Clocks lap_start;
static struct Loss losses[kMostLosses];
static int loss_count;

static long long now_ns(void) { return read_ns(CLOCK_MONOTONIC); }

/* The CPU clock comes first, since reading it can end a time slice. */
static struct Clocks read_clocks(void) {
  const long long sleeps = read_sleeps();
  const long long cpu_ns = read_ns(CLOCK_THREAD_CPUTIME_ID);
  return (struct Clocks){cpu_ns, now_ns(), sleeps};
}

/* Since this thread last asked. The file takes too long to read in every lap. */
static long long newly_queued_ns(void) {
  static __thread long long queued_ns;
  const long long before_ns = queued_ns;
  const int file = open_schedstat();
  queued_ns = read_queued_ns(file);
  close(file);
  return queued_ns - before_ns;
}

/* `nap_ns` is the length of the one sleep that the thread asked for, or 0. */
static struct Loss off_core(struct Clocks from, struct Clocks to, long long nap_ns) {
  const long long lost_ns = to.wall_ns - from.wall_ns - (to.cpu_ns - from.cpu_ns) - nap_ns;
  const long long queued_ns = lost_ns < kLeastStolenNs ? 0 : newly_queued_ns();
  long long stolen_ns = lost_ns < kLeastStolenNs ? 0 : lost_ns - queued_ns;
  if (stolen_ns < 0 || to.sleeps - from.sleeps > (nap_ns > 0)) stolen_ns = 0;
  return (struct Loss){
      from.wall_ns, to.wall_ns, lost_ns, 0, stolen_ns, queued_ns < lost_ns ? queued_ns : lost_ns};
}

static void note_loss(struct Loss loss) {
  if (loss.from_ns == 0 || loss.lost_ns < kLeastLossNs) return;
  if (loss_count == kMostLosses) abort();
  losses[loss_count++] = loss;
}

/* Returns the time after its own work, which may touch a new page. */
static long long end_lap(void) {
  const struct Clocks now = read_clocks();
  note_loss(off_core(lap_start, now, 0));
  lap_start = now;
  return now_ns();
}

static void end_lap_of(long long usual_ns, long long nap_ns) {
  const struct Clocks now = read_clocks();
  struct Loss loss = off_core(lap_start, now, nap_ns);
  loss.lost_ns = now.wall_ns - lap_start.wall_ns - usual_ns;
  loss.on_purpose = nap_ns > usual_ns;
  note_loss(loss);
  lap_start = now;
}

static void nap(int usual_us, int delay_us) {
  end_lap();
  usleep(usual_us + delay_us);
  end_lap_of(1000LL * usual_us, 1000LL * (usual_us + delay_us));
}

static void write_losses(const char* prefix, int own_rank) {
  char path[4096];
  snprintf(path, sizeof path, "%s.%d.lost", prefix, own_rank);
  FILE* file = fopen(path, "w");
  if (file == NULL) abort();
  for (const struct Loss* one = losses; one < losses + loss_count; ++one) {
    fprintf(file, "%lld %lld %lld %d %lld\n", one->from_ns, one->to_ns, one->lost_ns,
            one->on_purpose, one->stolen_ns);
  }
  fclose(file);
}
