// Once the file `begin` is there, each pair of ranks names its communicator and meets 20 times.
#include "sleeping.h"

int main(int argc, char** argv) {
  INIT();
  MPI_Comm pair;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
  for (int i = 0; i < 20; ++i) MPI_Barrier(MPI_COMM_WORLD);
  await_file("begin");
  MPI_Comm_set_name(pair, rank < 2 ? "ocean" : "air");
  for (int i = 0; i < 20; ++i) MPI_Barrier(pair);
  say("met");
  await_file("go");
  MPI_Finalize();
}
