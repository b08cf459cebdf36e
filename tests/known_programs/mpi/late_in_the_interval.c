// An ocean and an atmosphere couple after 4 and 8 steps. In every third interval, rank 3 loses
// 60 ms in the second step, or in the control the last.
#include "naps.h"

static MPI_Comm comm;

static void ocean(void) {
  for (int step = 1; step <= 120; ++step) {
    lastin_step(step);
    nap(25000);
    swap_with(rank ^ 1);
    nap(10000);
    sum_over(comm);
    if (step % 4 == 0) swap_with(rank ^ 2);
  }
}

static void atmosphere(void) {
  for (int step = 1; step <= 240; ++step) {
    lastin_step(step);
    nap(rank == 3 && step > 24 && step % 24 == (CONTROL ? 8 : 2) ? 70000 : 10000);
    swap_with(rank ^ 1);
    nap(5000);
    sum_over(comm);
    if (step % 8 == 0) swap_with(rank ^ 2);
  }
}

int main(int argc, char** argv) {
  INIT();
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &comm);
  MPI_Comm_set_name(comm, rank < 2 ? "ocn" : "atm");
  rank < 2 ? ocean() : atmosphere();
  MPI_Finalize();
}
