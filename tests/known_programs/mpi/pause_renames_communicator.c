// All ranks name their column at the same moment.
#include "sleeping.h"

int main(int argc, char** argv) {
  INIT();
  say("ready");
  await_file("go");
  MPI_Comm column;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &column);
  MPI_Comm_set_name(column, "column");
  for (int step = 0; step < 100; ++step) {
    nap(20000);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, column);
  }
  MPI_Finalize();
}
