// Jobs for tests that break hosts, agents and collectors. The argument names one.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void say(const char* word, int rank) {
  if (rank != 0) return;
  puts(word);
  fflush(stdout);
}

// Each pair of ranks is a member that needs no other. Every 50th of its steps is slow.
static void ensemble(int rank) {
  MPI_Comm member;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &member);
  char name[32];
  snprintf(name, sizeof name, "member%d", rank / 2);
  MPI_Comm_set_name(member, name);
  for (int step = 1;; ++step) {
    usleep(step % 50 == 0 ? 60000 : 10000);
    MPI_Barrier(member);
    if (step % 100 == 0) say("hundred", rank);
  }
}

static void endless(void) {
  for (;;) {
    usleep(10000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (strcmp(argv[1], "ensemble") == 0) ensemble(rank);
  endless();
  MPI_Finalize();
  return 0;
}
