/* Time-step loops of several shapes: steps SHAPE. Steps count from 1. With a second argument, each
 * rank writes to the file ended.RANK when it ended each step's work, in ns. */
#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kSteps = 120, kFaultyStep = 70, kFaultUs = 300000 };

static int rank;
static MPI_Comm model;
static struct timespec work_ended[kSteps];

#define ROUTINE static __attribute__((noinline, optimize("no-optimize-sibling-calls"))) void

ROUTINE global_max(void) {
  double value = rank;
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, model);
}

ROUTINE write_restart(int step) {
  if (step == kFaultyStep && rank == 1) usleep(kFaultUs);
  clock_gettime(CLOCK_MONOTONIC, &work_ended[step - 1]);
}

ROUTINE physics(int step) {
  usleep(2000);
  write_restart(step);
  global_max();
}

ROUTINE solve(int step) {
  const int iterations = step == 40 ? 200 : 9 + step % 3;
  for (int i = 0; i < iterations; i++) {
    usleep(200);
    global_max();
  }
}

ROUTINE regrid(void) {
  MPI_Barrier(model);
  usleep(100000);
  MPI_Barrier(model);
}

ROUTINE pack_record(void) {
  usleep(300);
  MPI_Sendrecv_replace(&(int){0}, 1, MPI_INT, 1 - rank, 0, 1 - rank, 0, model, MPI_STATUS_IGNORE);
}

ROUTINE write_record(void) {
  int record = 0;
  if (rank == 1) MPI_Ssend(&record, 1, MPI_INT, 0, 0, model);
  if (rank == 1) return;
  MPI_Recv(&record, 1, MPI_INT, 1, 0, model, MPI_STATUS_IGNORE);
  usleep(300);
}

/* There are more records than a chain lists. None is slow unless the machine stalls, and rank 0
 * prints how many ns those took. */
ROUTINE write_fields(void) {
  double stalled_s = 0;
  for (int i = 0; i < 500; i++) {
    const double began_s = MPI_Wtime();
    if (i < 200) pack_record();
    if (i >= 200) write_record();
    const double took_s = MPI_Wtime() - began_s;
    if (took_s > 2e-3) stalled_s += took_s;
  }
  if (rank == 0) printf("%.0f ", stalled_s * 1e9);
}

ROUTINE exchange(void) {
  MPI_Sendrecv_replace(&(int){0}, 1, MPI_INT, 1 - rank, 0, 1 - rank, 0, model, MPI_STATUS_IGNORE);
}

ROUTINE spawn(char* program) {
  MPI_Comm child;
  MPI_Comm_spawn(program, (char*[]){"no_loop", NULL}, 1, MPI_INFO_NULL, 0, model, &child,
                 MPI_ERRCODES_IGNORE);
}

static void write_work_ends(void) {
  char name[32];
  sprintf(name, "ended.%d", rank);
  FILE* const file = fopen(name, "w");
  for (int i = 0; i < kSteps; i++)
    fprintf(file, "%ld%09ld\n", work_ended[i].tv_sec, work_ended[i].tv_nsec);
  fclose(file);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char* shape = argv[1];
  model = MPI_COMM_WORLD;
  if (!strcmp(shape, "solver") || !strcmp(shape, "named")) MPI_Comm_dup(MPI_COMM_WORLD, &model);
  if (!strcmp(shape, "named")) MPI_Comm_set_name(model, "step");
  if (strcmp(shape, "marked_halos")) MPI_Barrier(MPI_COMM_WORLD);
  for (int step = 1; step <= kSteps && strcmp(shape, "no_loop"); step++) {
    if (!strcmp(shape, "marked") && rank == 1) lastin_step(1000 + step);
    if (!strcmp(shape, "marked_halos")) lastin_step(step);
    if (strstr(shape, "halos")) {
      usleep(2000);
      write_restart(step);
      exchange();
      continue;
    }
    if (!strcmp(shape, "spawns") && step == 31) spawn(argv[0]);
    if (!strcmp(shape, "output") && step % 40 == 0) write_fields();
    if (!strcmp(shape, "output")) exchange();
    if (!strcmp(shape, "seldom_agrees") && step % 20 != 0) {
      usleep(2000);
      exchange();
      continue;
    }
    physics(step);
    if (!strcmp(shape, "solver") || !strcmp(shape, "marked")) solve(step);
    if (!strcmp(shape, "regrid") && step % 5 == 0) regrid();
  }
  if (strcmp(shape, "marked_halos")) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  if (argc > 2) write_work_ends();
}
