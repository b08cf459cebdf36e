// `night FOLDER SLEEP_US PIN`: an allreduce a step, steered through the mapped file FOLDER/control.
// In a step with a delay, each rank notes when it left the call before, and entered this one.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kDelayUs = 150000, kStop = -1 };

typedef struct {
  int64_t order;       // kStop, or one more than a rank to delay. Rank 0 takes it.
  int64_t generation;  // How many rank 0 has left.
} Control;

static int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void pin(int rank) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  int earlier = rank % CPU_COUNT(&cores);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && earlier-- != 0) {
      CPU_CLR(core, &cores);
    }
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (argv[3][0] == '1') {
    pin(rank);
  }
  const int folder = open(argv[1], O_DIRECTORY);
  const int notes = openat(folder, "ranks.jsonl", O_WRONLY | O_CREAT | O_APPEND, 0644);
  Control* control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED,
                          openat(folder, "control", O_RDWR), 0);
  const long sleep_us = strtol(argv[2], NULL, 10);
  for (int64_t generation = 0, order = 0; order != kStop; ++generation) {
    const int64_t left_ns = now_ns();
    const int64_t delayed = order - 1;
    if (sleep_us > 0 || delayed == rank) {
      usleep(sleep_us + (delayed == rank ? kDelayUs : 0));
    }
    order = rank == 0 ? __atomic_exchange_n(&control->order, 0, __ATOMIC_RELAXED) : 0;
    const int64_t entered_ns = now_ns();
    MPI_Allreduce(MPI_IN_PLACE, &order, 1, MPI_INT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (delayed >= 0) {
      dprintf(notes,
              "{\"event\":\"entry\",\"generation\":%ld,\"node\":%d,\"delayed\":%ld,"
              "\"left\":%ld,\"entered\":%ld,\"pid\":%d}\n",
              generation, rank, delayed, left_ns, entered_ns, getpid());
    }
    if (rank == 0) {
      __atomic_store_n(&control->generation, generation + 1, __ATOMIC_RELAXED);
    }
  }
  return MPI_Finalize();
}
