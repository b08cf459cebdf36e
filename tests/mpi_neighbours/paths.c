/* One collective, reached at one depth of the stack through east, west and west, ten times. */
#include <mpi.h>

#define KEPT __attribute__((noinline))

KEPT static int meet(int value) { return MPI_Barrier(MPI_COMM_WORLD) + value; }
KEPT static int halo(int value) { return meet(value) + 1; }
KEPT static int east(int value) { return halo(value) + 2; }
KEPT static int west(int value) { return halo(value) + 3; }

int main(int argc, char** argv) {
  int (*volatile const sides[])(int) = {east, west, west};
  MPI_Init(&argc, &argv);
  for (int i = 0; i < 30; ++i) sides[i % 3](i);
  return MPI_Finalize();
}
