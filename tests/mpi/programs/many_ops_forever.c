/* Steps of 25 ms without end, each with over 500 ops. Rank 1 works for half of each, and waits. */
#include <mpi.h>
#include <unistd.h>

#define ROUTINE static __attribute__((noipa, optimize("no-optimize-sibling-calls"))) void
#define TIMES_8(statement) \
  statement statement statement statement statement statement statement statement

ROUTINE send_8(void) { TIMES_8(MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);) }
ROUTINE send_64(void) { TIMES_8(send_8();) }
ROUTINE send_512(void) { TIMES_8(send_64();) }

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (;;) {
    send_512();
    usleep(25000 / (rank + 1));
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
