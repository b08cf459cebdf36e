// Two components of three ranks. Before some couplings all of the second write ten fields. At a
// coupling each rank exchanges with two of the other component, or in the control with one.
#include "naps.h"

static MPI_Comm comm;

static void shift(int first, int by) {
  MPI_Sendrecv(&one, 1, MPI_INT, first + (rank + by) % 3, 0, &sum, 1, MPI_INT,
               first + (rank + 3 - by) % 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void halo(void) {
  for (int by = 1; by <= 2; ++by) shift(rank / 3 * 3, by);
}

static void output(void) {
  for (int field = 0; field < 10; ++field) {
    nap(13000);
    halo();
  }
}

static void atmosphere(int turn) {
  for (int step = 0; step < 3; ++step) {
    nap(7000);
    halo();
    nap(5000);
    sum_over(comm);
  }
  if (turn > 20 && turn % 8 == 0) output();
}

static void ocean(void) {
  for (int step = 0; step < 2; ++step) {
    nap(11000);
    halo();
    nap(7000);
    sum_over(comm);
  }
}

int main(int argc, char** argv) {
  INIT();
  MPI_Comm_split(MPI_COMM_WORLD, rank / 3, rank, &comm);
  MPI_Comm_set_name(comm, rank < 3 ? "ocn" : "atm");
  for (int turn = 1; turn <= 90; ++turn) {
    rank < 3 ? ocean() : atmosphere(turn);
    for (int by = 0; by < (CONTROL ? 1 : 2); ++by) shift(rank < 3 ? 3 : 0, by);
  }
  MPI_Finalize();
}
