/* A witness: the time that a rank lost, by its own wall and CPU clocks. bench/mpi/losses.py reads
 * it.
 *
 * The rank's time is cut into laps. A lap of known length loses what it takes beyond that, whatever
 * the reason. One that may wait in MPI loses its time off the core. PREFIX.RANK.lost gets a line
 * for each lap that lost time: its start, its end and the loss in ns, and 1 if that was on purpose.
 */
#pragma once

#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { kMostLosses = 1 << 17, kLeastLossNs = 5000 };

struct Clocks {
  long long cpu_ns, wall_ns;
};

struct Loss {
  long long from_ns, to_ns, lost_ns;
  int on_purpose;
};

static struct Clocks lap_start;
static struct Loss losses[kMostLosses];
static int loss_count;

static long long read_ns(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static long long now_ns(void) { return read_ns(CLOCK_MONOTONIC); }

/* The CPU clock comes first, since reading it can end a time slice. */
static struct Clocks read_clocks(void) {
  const long long cpu_ns = read_ns(CLOCK_THREAD_CPUTIME_ID);
  return (struct Clocks){cpu_ns, now_ns()};
}

static struct Loss off_core(struct Clocks from, struct Clocks to) {
  const long long lost_ns = to.wall_ns - from.wall_ns - (to.cpu_ns - from.cpu_ns);
  return (struct Loss){from.wall_ns, to.wall_ns, lost_ns, 0};
}

static void note_loss(struct Loss loss) {
  if (loss.from_ns == 0 || loss.lost_ns < kLeastLossNs) return;
  if (loss_count == kMostLosses) abort();
  losses[loss_count++] = loss;
}

/* Returns the time after its own work, which may touch a new page. */
static long long end_lap(void) {
  const struct Clocks now = read_clocks();
  note_loss(off_core(lap_start, now));
  lap_start = now;
  return now_ns();
}

static void end_lap_of(long long usual_ns, int on_purpose) {
  const struct Clocks now = read_clocks();
  const long long lost_ns = now.wall_ns - lap_start.wall_ns - usual_ns;
  note_loss((struct Loss){lap_start.wall_ns, now.wall_ns, lost_ns, on_purpose});
  lap_start = now;
}

static void nap(int usual_us, int delay_us) {
  end_lap();
  usleep(usual_us + delay_us);
  end_lap_of(1000LL * usual_us, delay_us > 0);
}

static void write_losses(const char* prefix, int own_rank) {
  char path[4096];
  snprintf(path, sizeof path, "%s.%d.lost", prefix, own_rank);
  FILE* file = fopen(path, "w");
  if (file == NULL) abort();
  for (const struct Loss* one = losses; one < losses + loss_count; ++one) {
    fprintf(file, "%lld %lld %lld %d\n", one->from_ns, one->to_ns, one->lost_ns, one->on_purpose);
  }
  fclose(file);
}
