#include "spinning.h"

/* An atmosphere and an ocean take turns. All turns are alike, and so are a component's ranks. */
static void give(int to) {
  if (rank == 0) MPI_Send(out, 1, MPI_DOUBLE, to, 9, MPI_COMM_WORLD);
}
static void take(int from) {
  if (rank == 0) MPI_Recv(in, 1, MPI_DOUBLE, from, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Bcast(in, 1, MPI_DOUBLE, 0, comm);
}

static double worked;
#define TIMED(ms)            \
  do {                       \
    double began = now();    \
    WORK((ms)*jitter());     \
    worked += now() - began; \
  } while (0)

static void ocean_step(double ms) {
  TIMED(0.6 * ms);
  halo();
  TIMED(0.4 * ms);
  global_sum();
}

static void air_step(double ms) {
  TIMED(0.5 * ms);
  halo();
  TIMED(0.5 * ms);
  global_sum();
}

/* The ocean's steps in a turn and their milliseconds, and then the atmosphere's. */
int main(int argc, char** argv) {
  start();
  int world = rank;
  MPI_Comm_split(MPI_COMM_WORLD, world / 2, world, &comm);
  MPI_Comm_set_name(comm, world < 2 ? "ocean" : "air");
  rank %= 2, size = 2;
  double began = now();
  for (int turn = 0; turn < 100; turn++) {
    if (world < 2) {
      take(2);
      for (int i = 0; i < atoi(argv[1]); i++) ocean_step(atof(argv[2]));
      give(2);
    } else {
      for (int i = 0; i < atoi(argv[3]); i++) air_step(atof(argv[4]));
      give(0);
      take(0);
    }
  }
  printf("%d %f %f\n", world, worked, now() - began);
  MPI_Finalize();
}
