// odd_step HOW: 80 marked steps, and what main() says of step 60.
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/wait.h>

#include "sleeping.h"

static void read_forcing(void) { nap(300000); }

static void convection(void) {
  for (const clock_t end = clock() + CLOCKS_PER_SEC * 3 / 10; clock() < end;) {
    for (volatile int i = 0; i < 100000; ++i) {
    }
  }
}

static void* receive(void* unused) {
  MPI_Recv(&sum, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return unused;
}

// Rank 1 sends late, and a thread of rank 0 receives.
static void joined(int odd) {
  pthread_t helper;
  if (rank == 1) {
    if (odd) nap(600000);
    MPI_Send(&one, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  } else if (CONTROL) {
    receive(NULL);
  } else {
    pthread_create(&helper, NULL, receive, NULL);
    pthread_join(helper, NULL);
  }
  if (rank == 0) nap(20000);
}

// All ranks sleep, and rank 1 then computes too.
static void both(int odd) {
  if (odd) read_forcing();
  if (CONTROL) MPI_Barrier(MPI_COMM_WORLD);
  if (odd && rank == 1) convection();
}

static void stop_for_a_while(void) {
  const pid_t self = getpid();
  if (fork() == 0) nap(600000), kill(self, SIGCONT), _exit(0);
  raise(SIGSTOP);
  wait(NULL);
}

static int stops_in_look_up;

// The probe calls this to unwind a stack that is new to it.
int find_object(void* address, void* found) __asm__("_dl_find_object");
int find_object(void* address, void* found) {
  if (stops_in_look_up) stops_in_look_up = 0, stop_for_a_while();
  int (*real)(void*, void*);
  *(void**)&real = dlsym(RTLD_NEXT, "_dl_find_object");
  return real(address, found);
}

// Rank 1 is stopped in a call that it has not made before.
static void look_up(int odd) {
  if (odd && rank == 1) CONTROL ? stop_for_a_while() : (void)(stops_in_look_up = 1);
  if (odd) MPI_Barrier(MPI_COMM_WORLD);
}

// Rank 1 is late in beginning the last of many sums, which all then wait for at once.
static void many_sums(int odd) {
  enum { kSums = CONTROL ? 200 : 300 };
  MPI_Request requests[kSums];
  int sums[kSums];
  for (int i = 0; i < kSums; ++i) {
    if (odd && rank == 1 && i == kSums - 1) nap(600000);
    MPI_Iallreduce(&one, sums + i, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, requests + i);
  }
  MPI_Waitall(kSums, requests, MPI_STATUSES_IGNORE);
  if (rank == 0) nap(5000);
}

int main(int argc, char** argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm meeting;
  MPI_Comm_dup(MPI_COMM_WORLD, &meeting);
  MPI_Comm_set_name(meeting, "meeting");
  for (int step = 1; step <= 80; ++step) {
    lastin_step(step);
    nap(5000);
    if (strcmp(argv[1], "joined") == 0) joined(step == 60);
    if (strcmp(argv[1], "both") == 0) both(step == 60);
    if (strcmp(argv[1], "look-up") == 0) look_up(step == 60);
    if (strcmp(argv[1], "many-sums") == 0) many_sums(step == 60);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, meeting);
  }
  MPI_Finalize();
}
