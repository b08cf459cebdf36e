/* Each of 60 steps has a check and a solver of three sums, all through the same wrappers. */
#include <mpi.h>
#include <unistd.h>

#define ROUTINE static __attribute__((noipa, optimize("no-optimize-sibling-calls"))) void

ROUTINE layer1(void) { MPI_Barrier(MPI_COMM_WORLD); }
ROUTINE layer2(void) { layer1(); }
ROUTINE layer3(void) { layer2(); }
ROUTINE layer4(void) { layer3(); }
ROUTINE global_sum(void) { layer4(); }

ROUTINE layer6(void) { global_sum(); }
ROUTINE layer7(void) { layer6(); }
ROUTINE layer8(void) { layer7(); }
ROUTINE layer9(void) { layer8(); }
ROUTINE layer10(void) { layer9(); }
ROUTINE layer11(void) { layer10(); }
ROUTINE layer12(void) { layer11(); }

typedef void Sum(void);

static Sum* through(const char* wrappers) {
  return wrappers[0] == '5' ? global_sum : layer12; /* The argument is 5 or 12. */
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 60; ++step) {
    usleep(3000);
    through(argv[1])();
    for (volatile int left = 3; left > 0; --left) usleep(500), through(argv[1])();
  }
  return MPI_Finalize();
}
