/* Steps of 25 ms without end, each with over 500 ops. Rank 1 works for half of each, and waits. */
#include <mpi.h>
#include <unistd.h>

#define ROUTINE static __attribute__((noipa, optimize("no-optimize-sibling-calls"))) void
#define EACH_8(use, n) \
  use(n##0) use(n##1) use(n##2) use(n##3) use(n##4) use(n##5) use(n##6) use(n##7)
#define EACH_32(use, n) EACH_8(use, n##0) EACH_8(use, n##1) EACH_8(use, n##2) EACH_8(use, n##3)
#define EACH_128(use, n) EACH_32(use, n##0) EACH_32(use, n##1) EACH_32(use, n##2) EACH_32(use, n##3)
#define EACH_512(use) EACH_128(use, a) EACH_128(use, b) EACH_128(use, c) EACH_128(use, d)

/* Ops that have one name are one in the totals, so each has a routine of its own. */
#define DEFINE(n) \
  ROUTINE send_##n(void) { MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD); }
#define CALL(n) send_##n();
EACH_512(DEFINE)

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (;;) {
    EACH_512(CALL)
    usleep(25000 / (rank + 1));
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
