// odd_ends HOW: 100 steps. With `later_work`, it then works for a second after MPI_Finalize. With
// `quiet_step`, its last step sends no messages.
#include <string.h>

#include "spinning.h"

int main(int argc, char** argv) {
  const int quiet = !CONTROL && strcmp(argv[1], "quiet_step") == 0;
  const int later = strcmp(argv[1], "later_work") == 0;
  start();
  MPI_Barrier(comm);
  for (int s = 1; s <= 100; s++) {
    global_sum();
    WORK(3);
    if (!quiet || s < 100) halo();
    WORK(3);
  }
  MPI_Barrier(comm);
  if (later && CONTROL) sleep(1);
  MPI_Finalize();
  if (later && !CONTROL) sleep(1);
}
