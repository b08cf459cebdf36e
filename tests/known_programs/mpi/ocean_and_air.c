/* ocn|atm COUPLINGS EARLIER OCEAN_RANKS: two programs from one source. The ocean works for 1 ms in
 * each coupling interval, and the atmosphere takes four steps of 1 ms. Step numbers go on after
 * EARLIER intervals. */
#include <lastin/regions.h>
#include <mpi.h>
#include <stdlib.h>

static double x = 1, y;

__attribute__((noinline)) void cfl_check(MPI_Comm own) {
  MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_MAX, own);
  y = 0;
}

int main(int argc, char** argv) {
  int rank, place;
  MPI_Comm own;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, OCEAN, rank, &own);
  MPI_Comm_rank(own, &place);
  const int substeps = OCEAN ? 1 : 4, other = OCEAN ? atoi(argv[3]) : 0;
  for (int step = 1; step <= atoi(argv[1]) * substeps; ++step) {
#ifdef MARK
    lastin_step(atoi(argv[2]) * substeps + step);
#endif
    for (double end = MPI_Wtime() + 0.001; MPI_Wtime() < end;) {
    }
    if (place == 0 && step % substeps == 0)
      MPI_Sendrecv(&x, 1, MPI_DOUBLE, other, 0, &y, 1, MPI_DOUBLE, other, 0, MPI_COMM_WORLD,
                   MPI_STATUS_IGNORE);
    cfl_check(own);
  }
  MPI_Finalize();
}
