/* Parts of a small model. Work is a spin on the clock, so its length is known. */
#pragma once

#include <lastin/regions.h>
#include <mpi.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int rank, size;
static MPI_Comm comm;
static double out[8], in[64];
static inline __attribute__((always_inline)) double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}
#define WORK(ms)                                \
  do {                                          \
    double end_ = now() + (ms);                 \
    while (now() < end_)                        \
      for (volatile int i_ = 0; i_ < 200; i_++) \
        ;                                       \
  } while (0)
static inline double jitter(void) { return 0.99 + 0.02 * drand48(); }
static inline void global_sum(void) { MPI_Allreduce(out, in, 1, MPI_DOUBLE, MPI_SUM, comm); }
static inline void halo(void) {
  int left = (rank + size - 1) % size, right = (rank + 1) % size;
  MPI_Request q[4];
  MPI_Irecv(in, 1, MPI_DOUBLE, left, 1, comm, q);
  MPI_Irecv(in + 1, 1, MPI_DOUBLE, right, 2, comm, q + 1);
  MPI_Isend(out, 1, MPI_DOUBLE, right, 1, comm, q + 2);
  MPI_Isend(out, 1, MPI_DOUBLE, left, 2, comm, q + 3);
  MPI_Waitall(4, q, MPI_STATUSES_IGNORE);
}

/* Binds the thread to the n-th of the cores that the job was given. */
static cpu_set_t given;
static inline void bind_to(int n) {
  cpu_set_t one;
  CPU_ZERO(&one);
  for (int c = 0; c < CPU_SETSIZE; c++)
    if (CPU_ISSET(c, &given) && n-- == 0) {
      CPU_SET(c, &one);
      sched_setaffinity(0, sizeof one, &one);
    }
}

static inline void start(void) {
  int level;
  MPI_Init_thread(0, 0, MPI_THREAD_FUNNELED, &level);
  comm = MPI_COMM_WORLD;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  srand48(rank + 1);
  sched_getaffinity(0, sizeof given, &given);
  bind_to(rank);
}
