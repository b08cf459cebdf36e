// awaited_helper HOW: a thread of rank 0 receives from rank 1, which is late in step 60. With
// `spins` the main thread spins until then. With `always` it sleeps, and rank 1 is late in every
// step.
#include <pthread.h>
#include <stdatomic.h>
#include <string.h>

#include "naps.h"

static atomic_int received;

static void* receive(void* unused) {
  MPI_Recv(&(int){0}, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  received = 1;
  return unused;
}

static void await_message(int spins) {
  pthread_t helper;
  received = 0;
  pthread_create(&helper, NULL, receive, NULL);
  while (spins && !received) continue;
  pthread_join(helper, NULL);
}

int main(int argc, char** argv) {
  const int spins = strcmp(argv[1], "spins") == 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &(int){0});
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 80; ++step) {
    lastin_step(step);
    nap(5000);
    if (rank == 1) {
      nap(spins ? (step == 60) * 600000L : 30000);
      MPI_Send(&one, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    } else if (rank == 0) {
      CONTROL ? (void)receive(NULL) : await_message(spins);
      nap(10000);
    }
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
