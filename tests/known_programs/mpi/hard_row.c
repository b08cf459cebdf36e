// Ranks solve in rows of two. In every 20th step the second row takes 16 turns for 4. In the
// control its 4 turns are as much longer.
#include "naps.h"

int main(int argc, char** argv) {
  INIT();
  MPI_Comm row;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &row);
  for (int step = 1; step <= 125; ++step) {
    lastin_step(step);
    const int hard = rank / 2 == 1 && step % 20 == 0;
    for (int turn = 0; turn < (hard && !CONTROL ? 16 : 4); ++turn) {
      nap(hard && CONTROL ? 12000 : 3000);
      sum_over(row);
    }
    nap(2000);
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
