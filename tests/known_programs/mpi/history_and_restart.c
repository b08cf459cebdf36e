// In every tenth step, rank 0 gathers a field and writes it for 40 ms. In three of those steps, or
// in the control five steps later, all ranks write a restart file for 300 ms.
#include "naps.h"

static void gather(void) {
  if (rank > 0) return (void)MPI_Send(&one, 1, MPI_INT, 0, 3, MPI_COMM_WORLD);
  for (int from = 1; from < size; ++from)
    MPI_Recv(&sum, 1, MPI_INT, from, 3, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 100; ++step) {
    const int at = step - 5 * CONTROL;
    if (step % 10 == 0) gather();
    if (step % 10 == 0 && rank == 0) nap(40000);
    if (at == 50 || at == 70 || at == 90) nap(300000);
    nap(10000);
    swap_with(rank ^ 1);
    nap(10000);
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
