// A model whose time goes where its argument says. It sleeps, so that it needs no core of its own.
// Rank 0 prints how many nanoseconds the phase of interest cost, by the ranks' own clocks, how many
// of those were stalls of the machine, and then how many each rank lost in all stalls.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kMostSteps = 400 };
static const double kLeastStallS = 1e-3;

static int rank;
static int ranks;
static double cost_s;
static double overslept_s;
static double stalled_s;
static volatile int phases;  // Counted last, so that no phase leaves the stack by a tail call.

// Since the last call, in which time the rank asked to sleep for so long.
static void count_stall(int slept_us) {
  static double before_s;
  struct timespec cpu;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu);
  const double off_core_s = MPI_Wtime() - cpu.tv_sec - cpu.tv_nsec * 1e-9;
  const double lost_s = off_core_s - before_s - slept_us * 1e-6;
  if (before_s != 0 && lost_s > kLeastStallS) stalled_s += lost_s;
  before_s = off_core_s;
}

static void __attribute__((noinline)) agree(void) {
  double value = 1;
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
}

static void __attribute__((noinline)) exchange(void) {
  double value = 0;
  MPI_Sendrecv_replace(&value, 1, MPI_DOUBLE, (rank + 1) % ranks, 0, (rank + ranks - 1) % ranks, 0,
                       MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void spend(int usual_us, int more_us) {
  const double began_s = MPI_Wtime();
  usleep(usual_us + more_us);
  const double beyond_s = MPI_Wtime() - began_s - usual_us * 1e-6;
  cost_s += beyond_s;
  if (beyond_s - more_us * 1e-6 > kLeastStallS) overslept_s += beyond_s - more_us * 1e-6;
  count_stall(usual_us + more_us);
}

static void __attribute__((noinline)) remesh(void) {
  spend(0, 100000);
  agree();
  ++phases;
}

static void __attribute__((noinline)) write_history(void) {
  if (rank == 0) spend(0, 200000);
  agree();
}

static void __attribute__((noinline)) couple(int step) {
  spend(5000, step < 150 ? 0 : 100 * (step - 150));
  exchange();
  ++phases;
}

// More links than a chain lists.
static void __attribute__((noinline)) sweep(void) {
  for (int i = 0; i < 40; ++i) {
    spend(200, rank == 1 ? 400 : 0);
    exchange();
  }
}

// A step waits for its slowest rank, which need not be the same in each.
static double sum_of_slowest(double* steps_s) {
  MPI_Reduce(rank == 0 ? MPI_IN_PLACE : steps_s, steps_s, kMostSteps, MPI_DOUBLE, MPI_MAX, 0,
             MPI_COMM_WORLD);
  double sum_s = 0;
  for (int step = 0; step < kMostSteps; ++step) sum_s += steps_s[step];
  return sum_s;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const char* const fault = argv[1];
  const int spread = strcmp(fault, "spread") == 0;
  double steps_s[kMostSteps] = {0};
  double calm_steps_s[kMostSteps] = {0};
  for (int step = 0; step < (strcmp(fault, "creep") == 0 ? kMostSteps : 100); ++step) {
    const double before_s = cost_s;
    overslept_s = 0;
    if (strcmp(fault, "remesh") == 0 && step % 10 == 9) remesh();
    if (strcmp(fault, "output") == 0 && step % 25 == 24) write_history();
    if (strcmp(fault, "creep") == 0) couple(step);
    if (spread) sweep();
    usleep(2000);
    agree();
    count_stall(2000);
    steps_s[step] = cost_s - before_s;
    calm_steps_s[step] = steps_s[step] - overslept_s;
  }
  const double slowest_s = sum_of_slowest(steps_s);
  const double stalls_s = slowest_s - sum_of_slowest(calm_steps_s);
  double most_s = 0;
  double least_s = 0;
  MPI_Reduce(&cost_s, &most_s, 1, MPI_DOUBLE, MPI_MAX, 0, MPI_COMM_WORLD);
  MPI_Reduce(&cost_s, &least_s, 1, MPI_DOUBLE, MPI_MIN, 0, MPI_COMM_WORLD);
  if (rank == 0)
    printf("%.0f %.0f\n", (spread ? most_s - least_s : slowest_s) * 1e9, stalls_s * 1e9);
  double each_s[ranks];
  MPI_Gather(&stalled_s, 1, MPI_DOUBLE, each_s, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  for (int i = 0; rank == 0 && i < ranks; ++i) printf("%.0f\n", each_s[i] * 1e9);
  return MPI_Finalize();
}
