/* Links no MPI library, and calls the one that its argument names as a foreign-function interface
 * does: it opens it privately, and looks each name up in the handle. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

#include "steps.h"

#define FIND(call) ((__typeof__(&MPI_##call))dlsym(library, "MPI_" #call))

__attribute__((noinline)) static void solve(void* library, MPI_Comm world, int rank) {
  for (int step = 0; step < kSteps; ++step) {
    work(step, rank);
    FIND(Barrier)(world);
  }
}

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  const int visible_before = dlsym(RTLD_DEFAULT, "MPI_Init") != NULL;
  dlclose(dlopen(argv[1], RTLD_NOW | RTLD_LOCAL)); /* As when it only looks for a library. */
  void* library = dlopen(argv[1], RTLD_NOW | RTLD_LOCAL);
#ifdef OPEN_MPI
  MPI_Comm world = dlsym(library, "ompi_mpi_comm_world");
#else
  MPI_Comm world = MPI_COMM_WORLD;
#endif
  int rank = 0;
  FIND(Init)(NULL, NULL);
  FIND(Comm_rank)(world, &rank);
  solve(library, world, rank);
  if (rank == 0) {
    printf("MPI_Init is global: before %d, after %d\n", visible_before,
           dlsym(RTLD_DEFAULT, "MPI_Init") != NULL);
  }
  return FIND(Finalize)();
}
