/* Another profiler. It counts the calls that it wraps, and notes who made them.
 * With -DBOTH_NAMES it takes the profiling names too and finds the library with dlsym, as Darshan
 * does. Otherwise it calls the profiling names, as the standard intends. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#ifdef BOTH_NAMES
#define NEXT(call) ((__typeof__(&PMPI_##call))dlsym(RTLD_NEXT, "PMPI_" #call))
#else
#define NEXT(call) PMPI_##call
#endif

static struct {
  int allreduces, barriers, rank_queries;
  const char* caller;
} * seen;

int MPI_Init(int* argc, char*** argv) {
  seen = calloc(1, sizeof *seen);
  return NEXT(Init)(argc, argv);
}

int MPI_Allreduce(const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
                  MPI_Comm comm) {
  const int result = NEXT(Allreduce)(in, out, count, type, op, comm);
  Dl_info caller;
  dladdr(__builtin_return_address(0), &caller);
  if (seen != NULL) {
    seen->caller = basename(caller.dli_fname);
    ++seen->allreduces;
  }
  return result;
}

/* The programs make no barrier, and ask for their rank once. lastin does both for itself. */
int MPI_Barrier(MPI_Comm comm) {
  ++seen->barriers;
  return NEXT(Barrier)(comm);
}

int MPI_Comm_rank(MPI_Comm comm, int* rank) {
  if (seen != NULL) ++seen->rank_queries;
  return NEXT(Comm_rank)(comm, rank);
}

int MPI_Finalize(void) {
  int rank = 0;
  NEXT(Comm_rank)(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    printf("tool: %d allreduces from %s, %d barriers, %d rank queries\n", seen->allreduces,
           seen->caller, seen->barriers, seen->rank_queries);
  }
  return NEXT(Finalize)();
}

#ifdef BOTH_NAMES
#define ALIAS(call) __typeof__(MPI_##call) PMPI_##call __attribute__((alias("MPI_" #call)))
ALIAS(Init);
ALIAS(Allreduce);
ALIAS(Barrier);
ALIAS(Comm_rank);
ALIAS(Finalize);
#endif
