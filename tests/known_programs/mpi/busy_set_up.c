// Twelve communicators each make 300 quick sums in the set-up. Then 100 steps use a thirteenth.
#include "sleeping.h"

static void read_table(MPI_Comm comm) { MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, comm); }
static void cfl_check(MPI_Comm comm) { MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_MAX, comm); }

int main(int argc, char** argv) {
  INIT();
  MPI_Comm comm;
  for (int table = 0; table < (CONTROL ? 11 : 12); ++table) {
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    for (int row = 0; row < 300; ++row) read_table(comm);
  }
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  for (int step = 1; step <= 100; ++step) {
    nap(20000);
    cfl_check(comm);
  }
  MPI_Finalize();
}
