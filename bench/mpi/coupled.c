/* A coupled model whose work is sleep, so that a run's length does not depend on a core's speed.
 *
 *   coupled COUPLING TURNS SLOW_RANK SLOWNESS {RANKS STEPS WORK_US}...
 *
 * Each of up to three models takes STEPS steps in a turn, which last WORK_US together, and longer
 * by SLOWNESS on the slow rank. A last component with no steps is a coupler or an output server.
 * Rank 0 prints the seconds until all models had taken their steps and handed their data over. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

#define ROUTINE static void __attribute__((noipa, optimize("no-optimize-sibling-calls")))

static int rank, own, models, steps, roots[5];
static const char* coupling;
static double work_us, value;
static MPI_Comm peers;
static MPI_Request output = MPI_REQUEST_NULL;

static int is(const char* name) { return strcmp(coupling, name) == 0; }

static void work(double time_us) {
  if (time_us > 0) usleep(time_us * (1 + 0.02 * drand48()));
}

ROUTINE sum(MPI_Comm among) { MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, among); }
ROUTINE put(int to) { MPI_Ssend(&value, 1, MPI_DOUBLE, to, 0, MPI_COMM_WORLD); }
ROUTINE get(int from) {
  MPI_Recv(&value, 1, MPI_DOUBLE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

#define MODEL(name)                            \
  ROUTINE name(void) {                         \
    for (int step = 0; step < steps; ++step) { \
      work(work_us / steps);                   \
      sum(peers);                              \
    }                                          \
  }
MODEL(ocean)
MODEL(atmosphere)
MODEL(ice)
static void (*const advance[])(void) = {ocean, atmosphere, ice};

ROUTINE serve(void) {
  if (is("coupler")) {
    for (int model = 0; model < models; ++model) get(roots[model]);
    work(work_us);
    for (int model = 0; model < models; ++model) put(roots[model]);
  } else {
    for (int from = 0; from < rank; ++from) get(from);
    work(work_us);
  }
}

ROUTINE in_sequence(int first, int last) {
  if (is("turns")) {
    for (int model = 0; model < models; ++model) {
      if (model == own) advance[own]();
      sum(MPI_COMM_WORLD);
    }
    return;
  }
  if (rank == roots[own] && !(first && own == 0)) get(roots[(own + models - 1) % models]);
  MPI_Bcast(&value, 1, MPI_DOUBLE, 0, peers);
  advance[own]();
  if (rank == roots[own] && !(last && own == models - 1)) put(roots[(own + 1) % models]);
}

ROUTINE side_by_side(void) {
  static const double field = 0;
  advance[own]();
  if (is("world")) {
    sum(MPI_COMM_WORLD);
  } else if (is("roots") && rank == roots[own]) {
    MPI_Sendrecv_replace(&value, 1, MPI_DOUBLE, roots[(own + 1) % models], 0,
                         roots[(own + models - 1) % models], 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else if (is("coupler") && rank == roots[own]) {
    put(roots[models]);
    get(roots[models]);
  } else if (is("blocking")) {
    put(roots[models]);
  } else if (is("buffered")) {
    MPI_Wait(&output, MPI_STATUS_IGNORE);
    MPI_Issend(&field, 1, MPI_DOUBLE, roots[models], 0, MPI_COMM_WORLD, &output);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  prctl(PR_SET_TIMERSLACK, 1);
  srand48(rank);
  coupling = argv[1];
  for (int part = 0; part < (argc - 5) / 3; ++part) {
    char** const words = argv + 5 + 3 * part;
    roots[part + 1] = roots[part] + atoi(words[0]);
    models += atoi(words[1]) > 0;
    if (rank < roots[part]) continue;
    own = part;
    steps = atoi(words[1]);
    work_us = atof(words[2]) * (rank == atoi(argv[3]) ? 1 + atof(argv[4]) : 1);
  }
  MPI_Comm_split(MPI_COMM_WORLD, own, rank, &peers);
  const double began = MPI_Wtime();
  for (int turn = 1, turns = atoi(argv[2]); turn <= turns; ++turn) {
    if (steps == 0) {
      serve();
    } else if (is("turns") || is("relay")) {
      in_sequence(turn == 1, turn == turns);
    } else {
      side_by_side();
    }
  }
  MPI_Wait(&output, MPI_STATUS_IGNORE);
  double elapsed = steps > 0 ? MPI_Wtime() - began : 0;
  MPI_Allreduce(MPI_IN_PLACE, &elapsed, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  if (rank == 0) printf("{\"elapsed_s\": %f}\n", elapsed);
  MPI_Finalize();
  return 0;
}
