/* Heat in a stratified channel, cut into a strip of columns for each rank. It knows nothing of
 * lastin, and no delay is injected: at step 120 a storm chills the last strip's surface, and the
 * water there takes thousands of sweeps to overturn.
 *
 *   mpicc -O2 -g channel.c -o channel && lastin mpi -- mpirun -n 2 ./channel */
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>

enum { kColumns = 2000, kLevels = 64, kSteps = 200, kStormStep = 120 };

static const double kCourant = 0.3;
static const double kStormCooling_K = 400; /* Of the top level, or a few kelvin of its column. */
static const double kStable_K = 1e-3;

/* Column 0 is a copy of the western neighbour's last. Level 0 is the surface. */
static double temperature[1 + kColumns][kLevels];

static void stratify(void) {
  for (int column = 1; column <= kColumns; ++column) {
    for (int level = 0; level < kLevels; ++level) temperature[column][level] = 20 - 0.2 * level;
  }
}

static void exchange_halo(int rank, int ranks) {
  MPI_Sendrecv(temperature[kColumns], kLevels, MPI_DOUBLE, (rank + 1) % ranks, 0, temperature[0],
               kLevels, MPI_DOUBLE, (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
}

/* Upwind, in a current that runs east. */
static void advect(void) {
  for (int column = kColumns; column > 0; --column) {
    for (int level = 0; level < kLevels; ++level) {
      double* const here = &temperature[column][level];
      *here += kCourant * (temperature[column - 1][level] - *here);
    }
  }
}

static void chill_surface(void) {
  for (int column = 1; column <= kColumns; ++column) temperature[column][0] -= kStormCooling_K;
}

/* Mixes each level with the one below if that is warmer. Whether there was any. */
static bool mix(double* column) {
  bool unstable = false;
  for (int level = 0; level + 1 < kLevels; ++level) {
    if (column[level] > column[level + 1] - kStable_K) continue;
    column[level] = column[level + 1] = (column[level] + column[level + 1]) / 2;
    unstable = true;
  }
  return unstable;
}

static void convective_adjustment(void) {
  for (int column = 1; column <= kColumns; ++column) {
    while (mix(temperature[column])) continue;
  }
}

static double mean_temperature(int ranks) {
  double sum = 0;
  for (int column = 1; column <= kColumns; ++column) {
    for (int level = 0; level < kLevels; ++level) sum += temperature[column][level];
  }
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return sum / ranks / kColumns / kLevels;
}

int main(int argc, char** argv) {
  int rank = 0;
  int ranks = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  stratify();
  double mean = 0;
  for (int step = 1; step <= kSteps; ++step) {
    exchange_halo(rank, ranks);
    advect();
    if (step == kStormStep && rank == ranks - 1) chill_surface();
    convective_adjustment();
    mean = mean_temperature(ranks);
  }
  if (rank == 0) printf("mean temperature %.4f C after %d steps\n", mean, kSteps);
  return MPI_Finalize();
}
