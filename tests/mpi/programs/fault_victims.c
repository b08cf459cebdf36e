// Jobs for tests that break hosts, agents and collectors. The argument names one.
#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void say(const char* word, int rank) {
  if (rank != 0) return;
  puts(word);
  fflush(stdout);
}

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(10000);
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

// 300 steps, the later ones with many communicators. Then it writes its output.
static void regrid(int rank) {
  for (int step = 1; step <= 300; ++step) {
#ifdef MARKS
    lastin_step(step);
#endif
    usleep(step <= 50 ? 10000 : 1000);
    if (step == 50) say("regridding", rank);
    for (int i = 0; step > 50 && i < 100; ++i) {
      MPI_Comm level;
      MPI_Comm_dup(MPI_COMM_WORLD, &level);
      MPI_Barrier(level);
      MPI_Comm_free(&level);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  say("output", rank);
  await_file("done");
}

// In step 50 rank 1 aborts or goes on.
static void plain(const char* job, int rank) {
  for (int step = 1;; ++step) {
    usleep(10000);
    if (step == 50 && rank == 1 && strcmp(job, "abort") == 0) MPI_Abort(MPI_COMM_WORLD, 5);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (strcmp(argv[1], "ensemble") == 0) ensemble(rank);
  strcmp(argv[1], "regrid") == 0 ? regrid(rank) : plain(argv[1], rank);
  MPI_Finalize();
  return 0;
}
