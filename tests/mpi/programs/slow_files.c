// Usage: slow_files FILE OTHER
// Rank 1 waits for locks on files, which a thread of its own holds meanwhile, and for a pipe. It is
// also slow before MPI_Init and before MPI_Finalize, and rank 0 is in set-up.
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

enum { kWaitUs = 400000 };

static void* close_later(void* descriptor) {
  usleep(kWaitUs);
  close(*(int*)descriptor);
  return NULL;
}

// Without a path, for a pipe that has the same descriptors.
static void wait_for(const char* path) {
  int ends[2];
  if (path == NULL) {
    if (pipe(ends) != 0) abort();
  } else {
    for (int i = 0; i < 2; ++i) ends[i] = open(path, O_CREAT | O_RDWR, 0600);
    if (flock(ends[1], LOCK_EX) != 0) abort();
  }
  pthread_t holder;
  pthread_create(&holder, NULL, close_later, &ends[1]);
  char byte;
  if ((path == NULL ? read(ends[0], &byte, 1) : flock(ends[0], LOCK_EX)) != 0) abort();
  pthread_join(holder, NULL);
  close(ends[0]);
}

__attribute__((noinline)) static int read_grid(int rank) {
  if (rank == 0) usleep(2 * kWaitUs);
  int cells = 1;
  MPI_Bcast(&cells, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return cells;
}

int main(int argc, char** argv) {
  const char* early_rank = getenv("OMPI_COMM_WORLD_RANK");
  if (early_rank != NULL && strcmp(early_rank, "1") == 0) sleep(2);
  int rank;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &rank);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int value = read_grid(rank);
  for (int step = 1; step <= 100; ++step) {
    usleep(1000);
    if (rank == 1 && (step == 40 || step == 70)) wait_for(argv[1]);
    if (rank == 1 && step == 50) wait_for(argv[2]);
    if (rank == 1 && step == 60) wait_for(NULL);
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  if (rank == 1) usleep(2 * kWaitUs);
  MPI_Finalize();
  return 0;
}
