// Parts of a small model, each a function of its own also when optimised.
#pragma once

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#define ROUTINE static __attribute__((noinline))
static int rank, size;
static double now_ms(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

ROUTINE void compute(double ms) {
  for (double end = now_ms() + ms; now_ms() < end;) {
  }
}

ROUTINE void halo(MPI_Comm comm) {
  int me, n;
  double in[2], out = 0;
  MPI_Request requests[4];
  MPI_Status statuses[4];
  MPI_Comm_rank(comm, &me);
  MPI_Comm_size(comm, &n);
  MPI_Irecv(in, 1, MPI_DOUBLE, (me + n - 1) % n, 1, comm, requests);
  MPI_Irecv(in + 1, 1, MPI_DOUBLE, (me + 1) % n, 2, comm, requests + 1);
  MPI_Isend(&out, 1, MPI_DOUBLE, (me + 1) % n, 1, comm, requests + 2);
  MPI_Isend(&out, 1, MPI_DOUBLE, (me + n - 1) % n, 2, comm, requests + 3);
  MPI_Waitall(4, requests, statuses);
}

ROUTINE double cfl_check(void) {
  double own = 1, all;
  MPI_Allreduce(&own, &all, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return all;
}
