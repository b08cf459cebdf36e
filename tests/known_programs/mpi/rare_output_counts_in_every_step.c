#include "routines.h"

int main(int argc, char** argv) {
  const int records = CONTROL ? 2000 : 20000;  // Of the same work in all.
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 1000; ++step) {
    compute(5);
    halo(MPI_COMM_WORLD);
    compute(3);
    for (int record = 0; step == 500 && record < records; ++record) {  // One restart file.
      int status = 0;
      if (rank == 0) compute(200.0 / records);
      MPI_Bcast(&status, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    cfl_check();
  }
  MPI_Finalize();
}
