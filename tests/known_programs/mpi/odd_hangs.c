// odd_hangs HOW: marked steps, of which the 20th never ends. main() says why.
#include <pthread.h>
#include <signal.h>
#include <string.h>

#include "naps.h"

static int freezes, spins;

static void freeze(int unused) {
  while (!spins) pause();
  for (;;) continue;
}

// An operator of the program's own runs inside the call, once the other rank's part has come.
static void add(void* in, void* out, int* count, MPI_Datatype* type) {
  if (freezes) raise(SIGUSR1);
}

// Rank 1 enters a signal's handler inside a sum, after it has waited there for so long.
static void freeze_in_a_sum(int stuck, long after_us) {
  MPI_Op op;
  MPI_Op_create(add, 1, &op);
  signal(SIGUSR1, freeze);
  freezes = stuck && rank == 1;
  if (stuck && rank == 0) nap(after_us);
  MPI_Allreduce(&one, &sum, 1, MPI_INT, op, MPI_COMM_WORLD);
  MPI_Op_free(&op);
}

// Ranks 1 and 3 are killed a second apart, and each has a partner that waits for it.
static void die_in_turn(int stuck) {
  if (stuck && rank == 3 && !CONTROL) nap(1000000);
  if (stuck && rank % 2 == 1) raise(SIGKILL);
  swap_with(rank ^ 1);
}

static void* monitor(void* comm) {
  for (;; nap(CONTROL ? 200000 : 2000)) MPI_Barrier(*(MPI_Comm*)comm);
}

int main(int argc, char** argv) {
  const char* how = argv[1];
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &(int){0});
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm aside;
  MPI_Comm_dup(MPI_COMM_WORLD, &aside);
  if (strcmp(how, "monitored") == 0) pthread_create(&(pthread_t){0}, NULL, monitor, &aside);
  spins = strcmp(how, "spinning-handler") == 0 && !CONTROL;
  for (int step = 1;; ++step) {
    const int stuck = step == 20;
    lastin_step(step);
    if (stuck) say("step 20");
    nap(20000);
    if (strcmp(how, "late-handler") == 0) {
      freeze_in_a_sum(stuck, CONTROL ? 0 : 1500000);
    } else if (strcmp(how, "spinning-handler") == 0) {
      freeze_in_a_sum(stuck, 0);
    } else if (strcmp(how, "deaths") == 0) {
      die_in_turn(stuck);
    } else {
      if (CONTROL) sum_over(MPI_COMM_WORLD);
      while (stuck && rank == 1) pause();
    }
    sum_over(MPI_COMM_WORLD);
  }
}
