// Two models of one program, with communicators, names and step lengths of their own.
#include "spinning.h"

int main(void) {
  start();
  const int ocean = rank < 2;
  MPI_Comm_split(MPI_COMM_WORLD, ocean, rank, &comm);
  MPI_Comm_set_name(comm, ocean ? "ocean" : "ice");
  for (int turn = 0; turn < 100; turn++) {
    for (int s = 0; s < (ocean ? 2 : 5); s++) {
      WORK(ocean ? 10 : 1);
      global_sum();
    }
    if (!CONTROL) MPI_Allreduce(out, in, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
