// Ranks sleep in place of working or spinning, so that many fit on few cores.
#pragma once

#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int rank, size, one = 1, sum;
static void nap(long us) {
  struct timespec t = {us / 1000000, us % 1000000 * 1000};
  while (nanosleep(&t, &t)) {
  }
}
#ifndef LIBRARY_SPINS
int sched_yield(void) { return nap(100), 0; }  // NOLINT(misc-definitions-in-headers)
#endif
static void say(const char* word) {
  if (rank == 0) puts(word), fflush(stdout);
}
static void await_file(const char* name) {
  while (access(name, F_OK)) nap(5000);
}
#define INIT()                                                   \
  (MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank), \
   MPI_Comm_size(MPI_COMM_WORLD, &size))
