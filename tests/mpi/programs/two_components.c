/* The first `argv[1]` ranks are an ocean of 40 steps. The others are a far slower atmosphere, which
 * takes four steps to each. With a second argument, their communicators get names. Each rank prints
 * how long it spent in MPI. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static double waited, value;

#define TIMED(call)                   \
  {                                   \
    const double began = MPI_Wtime(); \
    call;                             \
    waited += MPI_Wtime() - began;    \
  }

static void __attribute__((noinline)) ocean(MPI_Comm own) {
  usleep(2000);
  TIMED(MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, own))
}

static void __attribute__((noinline)) atmosphere(MPI_Comm own) {
  usleep(10000);
  TIMED(MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, own))
}

static void __attribute__((noinline)) couple(int peer) {
  TIMED(MPI_Sendrecv_replace(&value, 1, MPI_DOUBLE, peer, 0, peer, 0, MPI_COMM_WORLD,
                             MPI_STATUS_IGNORE))
}

int main(int argc, char** argv) {
  int rank;
  MPI_Comm own;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int oceans = atoi(argv[1]);
  MPI_Comm_split(MPI_COMM_WORLD, rank < oceans, rank, &own);
  if (argc > 2) MPI_Comm_set_name(own, rank < oceans ? "ocean" : "atmosphere");
  for (int step = 1; rank < oceans && step <= 40; ++step) {
    ocean(own);
    if (rank == 0) couple(oceans);
  }
  for (int step = 1; rank >= oceans && step <= 160; ++step) {
    atmosphere(own);
    if (rank == oceans && step % 4 == 0) couple(0);
  }
  printf("%d %f\n", rank, waited);
  MPI_Finalize();
  return 0;
}
