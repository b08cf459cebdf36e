#include "routines.h"

ROUTINE void solve(MPI_Comm comm, int iterations) {
  for (int i = 0; i < iterations; ++i) {
    double own = 1, sum;
    compute(0.1);
    halo(comm);
    compute(0.05);
    MPI_Allreduce(&own, &sum, 1, MPI_DOUBLE, MPI_SUM, comm);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm solvers = MPI_COMM_WORLD;
  if (!CONTROL) MPI_Comm_dup(MPI_COMM_WORLD, &solvers);  // As a solver library does.
  for (int step = 1; step <= 200; ++step) {
    compute(5);
    halo(MPI_COMM_WORLD);
    compute(3);
    solve(solvers, step % 50 == 40 ? 300 : 30);
    cfl_check();
  }
  MPI_Finalize();
}
