/* cg.c, with a profiler's wrappers switched on and off within one run: every other block of
 * iterations calls the MPI library directly. Neighbouring blocks see the same machine, so
 * a tenth of a percent shows. It prints the wrappers' cost in place of the solver's seconds.
 * Blocks that lost a core are left out, so the profiler's other processes are not counted. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

/* A block's first iterations pay for the switch, and for the solver's restart, and are not timed.
 * It is long enough to hold what a probe does every few milliseconds. */
enum { kUntimed = 5, kBlock = 100, kMostBlocks = 1 << 16 };

static struct Calls {
  __typeof__(&MPI_Irecv) irecv;
  __typeof__(&MPI_Isend) isend;
  __typeof__(&MPI_Waitall) waitall;
  __typeof__(&MPI_Allreduce) allreduce;
} calls[2] = {{MPI_Irecv, MPI_Isend, MPI_Waitall, MPI_Allreduce}};
static int exchanges, direct;
static double block_seconds[kMostBlocks];

/* lastin redirects the library's symbols too, but not those of a copy in another namespace. */
static void* unwrapped(const char* name) {
  static void* copy;
  if (copy == NULL) copy = dlmopen(LM_ID_NEWLM, "libmpi.so.40", RTLD_LAZY);
  return (char*)PMPI_Wtick + ((char*)dlsym(copy, name) - (char*)dlsym(copy, "PMPI_Wtick"));
}

static int switched_waitall(int count, MPI_Request* requests, MPI_Status* statuses) {
  const int result = calls[direct].waitall(count, requests, statuses);
  if (exchanges == 0) {
    calls[1] = (struct Calls){unwrapped("PMPI_Irecv"), unwrapped("PMPI_Isend"),
                              unwrapped("PMPI_Waitall"), unwrapped("PMPI_Allreduce")};
  }
  double* const seconds = &block_seconds[exchanges / kBlock % kMostBlocks];
  if (++exchanges % kBlock == kUntimed) *seconds = MPI_Wtime();
  if (exchanges % kBlock == 0) {
    *seconds = MPI_Wtime() - *seconds;
    direct = !direct;
  }
  return result;
}

static int ascending(const void* a, const void* b) {
  return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

/* The median, over the wrapped blocks, of their time over the mean of their two neighbours'. */
static double wrapped_over_direct(void) {
  static double ratios[kMostBlocks / 2];
  size_t count = 0;
  for (int i = 2; i + 1 < exchanges / kBlock && i + 1 < kMostBlocks; i += 2) {
    ratios[count++] = 2 * block_seconds[i] / (block_seconds[i - 1] + block_seconds[i + 1]);
  }
  qsort(ratios, count, sizeof *ratios, ascending);
  return ratios[count / 2];
}

#define MPI_Irecv calls[direct].irecv
#define MPI_Isend calls[direct].isend
#define MPI_Waitall switched_waitall
#define MPI_Allreduce calls[direct].allreduce
#define REPORTED(seconds) wrapped_over_direct()
#include "cg.c" /* NOLINT(bugprone-suspicious-include) */
