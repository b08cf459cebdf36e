/* Sums over the ranks, and prints what it can find out about its surroundings.
 * With -DEARLY it is a library that starts MPI before main(), and with -DOWN_ASAN_DEFAULTS it has
 * sanitizer options of its own. An argument names a plugin to open once MPI has started. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

#include "steps.h"

/* New in MPI 4. mpi4py finds out like this whether it may call it. */
int MPI_Allreduce_c(const void* in, void* out, MPI_Count count, MPI_Datatype type, MPI_Op op,
                    MPI_Comm comm) __attribute__((weak));

/* Bound by a relocation of data, and not of a call. */
int (*allreduce_pointer)(const void*, void*, int, MPI_Datatype, MPI_Op, MPI_Comm) = MPI_Allreduce;

#ifdef OWN_ASAN_DEFAULTS
const char* __asan_default_options(void) { return "detect_leaks=0"; }
#endif

__attribute__((noinline)) static int solve(int rank) {
  int total = 0;
  for (int step = 0; step < kSteps; ++step) {
    int sum = 0;
    work(step, rank);
    if (step == 0 && MPI_Allreduce_c) {
      MPI_Allreduce_c(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    } else if (step == 1) {
      allreduce_pointer(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    } else {
      MPI_Allreduce(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    }
    total += sum;
  }
  return total;
}

#ifdef EARLY
__attribute__((constructor)) static void start_early(void) { MPI_Init(NULL, NULL); }
#endif

int main(int argc, char** argv) {
#ifndef EARLY
  MPI_Init(&argc, &argv);
#endif
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int total = solve(rank);
  if (rank == 0) {
    printf("total %d\n", total);
    printf("by weak reference %d, by dlsym %d, same address %d\n", MPI_Allreduce_c != NULL,
           dlsym(RTLD_DEFAULT, "MPI_Allreduce_c") != NULL, allreduce_pointer == MPI_Allreduce);
    if (argc > 1) printf("plugin %s\n", dlopen(argv[1], RTLD_NOW) ? "loaded" : dlerror());
  }
  return MPI_Finalize();
}
