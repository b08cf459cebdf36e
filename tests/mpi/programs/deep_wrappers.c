/* Each of 60 steps has a check and a solver of three sums, all through five wrappers. */
#include <mpi.h>
#include <unistd.h>

#define ROUTINE static __attribute__((noipa, optimize("no-optimize-sibling-calls"))) void

ROUTINE layer1(void) { MPI_Barrier(MPI_COMM_WORLD); }
ROUTINE layer2(void) { layer1(); }
ROUTINE layer3(void) { layer2(); }
ROUTINE layer4(void) { layer3(); }
ROUTINE global_sum(void) { layer4(); }

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 60; ++step) {
    usleep(3000);
    global_sum();
    for (volatile int left = 3; left > 0; --left) usleep(500), global_sum();
  }
  return MPI_Finalize();
}
