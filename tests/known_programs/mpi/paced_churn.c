// Once the file `begin` is there: 400 steps of 10 ms, each with a new communicator and 6,000
// barriers on it. Then 20 barriers of the world, as at its start.
#include "sleeping.h"

static void barriers(MPI_Comm comm, int count) {
  while (count-- > 0) MPI_Barrier(comm);
}

int main(int argc, char** argv) {
  INIT();
  barriers(MPI_COMM_WORLD, 20);
  await_file("begin");
  for (int step = 0; step < 400; ++step) {
    nap(10000);
    MPI_Comm level;
    MPI_Comm_dup(MPI_COMM_WORLD, &level);
    barriers(level, 6000);
    MPI_Comm_free(&level);
  }
  await_file("go");
  barriers(MPI_COMM_WORLD, 20);
  MPI_Finalize();
}
