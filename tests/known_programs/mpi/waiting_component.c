// A healthy coupled job with marked steps. The ocean's take 20 ms, and the air's 15 ms,
// on each of their ranks. They exchange fields after every fourth.
#include <lastin/regions.h>
#include <mpi.h>
#include <unistd.h>

static MPI_Comm part;
static double sum, field;

static void exchange(int peer, MPI_Comm comm) {
  MPI_Request requests[2];
  MPI_Irecv(&field, 1, MPI_DOUBLE, peer, 0, comm, &requests[0]);
  MPI_Isend(&sum, 1, MPI_DOUBLE, peer, 0, comm, &requests[1]);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

static void ocean_step(int rank) {
  usleep(20000);
  exchange(1 - rank % 2, part);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, part);
}

static void air_step(int rank, int ms) {
  usleep(1000 * ms);
  exchange(1 - rank % 2, part);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_MAX, part);
}

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank < 2, rank, &part);
  MPI_Comm_set_name(part, rank < 2 ? "ocean" : "air");
  for (int step = 1; step <= 300; step++) {
    lastin_step(step);
    rank < 2 ? ocean_step(rank) : air_step(rank, CONTROL ? 20 : 15);
    if (step % 4 == 0) exchange(rank ^ 2, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
