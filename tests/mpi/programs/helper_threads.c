/* helper_threads CASE: 100 steps of ranks with more than one thread. It prints the share of its
 * time that rank 0 worked for, and leaves its clocks. */
#include <mpi.h>
#include <omp.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>

#include "step_clocks.h"

enum { kSteps = 100, kCrowd = 128 };
static int rank;

static void* receive_stop(void* unused) {
  MPI_Recv(NULL, 0, MPI_INT, rank, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return NULL;
}

/* It makes more calls than the thread that works. */
static void* serve(void* unused) {
  for (int i = 0; i < 3 * kSteps; ++i) {
    MPI_Probe(rank, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    receive_stop(NULL);
  }
  return NULL;
}

static void tell_helper(void) { MPI_Send(NULL, 0, MPI_INT, rank, 9, MPI_COMM_WORLD); }

/* Each thread exchanges its own halo. The delay is too short for a sample. */
static void tiles(int step, int late) {
#pragma omp parallel num_threads(2)
  {
    const int tile = omp_get_thread_num();
    usleep(late && tile == 1 ? 3000 : 200);
    if (tile == 1) mark(step, kSecondBegan);
    MPI_Sendrecv_replace(NULL, 0, MPI_INT, 1 - rank, tile, 1 - rank, tile, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
    mark(step, tile == 1 ? kSecondEnded : kFirstEnded);
  }
}

static void end_step(int step) {
  mark(step, kArrived);
  MPI_Barrier(MPI_COMM_WORLD);
  mark(step, kLeft);
}

/* Threads first call MPI in the order of their numbers, and the last then takes the steps. */
static void crowd(void) {
#pragma omp parallel for ordered schedule(static, 1) num_threads(kCrowd)
  for (int thread = 0; thread < kCrowd; ++thread) {
#pragma omp ordered
    MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
    for (int step = 0; thread == kCrowd - 1 && step < kSteps; ++step) {
      usleep(rank == 1 && step == 80 ? 400000 : 2000);
      end_step(step);
    }
  }
}

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
  int level;
  pthread_t helper;
  const int has_helper = IS("listener") || IS("server");
  const int more_us = IS("tiles_and_more") ? 1500 : IS("tiles_and_sampled") ? 6000 : 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  start_clocks(kSteps);
  if (has_helper) pthread_create(&helper, NULL, IS("server") ? serve : receive_stop, NULL);
  const double began_s = MPI_Wtime();
  double work_s = 0;
  if (IS("crowd")) crowd();
  for (int step = 0; !IS("crowd") && step < kSteps; ++step) {
    work_s -= MPI_Wtime();
    has_helper ? (void)usleep(20000) : tiles(step, rank == 1 && step >= 40 && step % 6 == 4);
    if (more_us > 0 && rank == 0 && step >= 40 && step % 6 == 4) usleep(more_us);
    work_s += MPI_Wtime();
    for (int i = 0; IS("server") && i < 3; ++i) tell_helper();
    end_step(step);
  }
  if (rank == 0) printf("%f", work_s / (MPI_Wtime() - began_s));
  if (IS("listener")) tell_helper();
  if (has_helper) pthread_join(helper, NULL);
  write_clocks(rank, kSteps);
  return MPI_Finalize();
}
