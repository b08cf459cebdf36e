/* A ring of four ranks that stands still in step 20: stuck HOW. Rank 2 stays in its own code until
   the file `go` exists, and the job then steps on for ever. With `cycle`, it and rank 1 deadlock.
   With `helpers`, each rank has a thread that listens and one that goes on sending to that.
   With `timed` rank 2 crosses regions' edges meanwhile, and with `dies` it is killed. With `tidy`,
   each rank's handler of SIGUSR1 finalizes it. */
#include <lastin/regions.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

__attribute__((noinline)) static void read_forcing(void) {
  while (access("go", F_OK) != 0) usleep(200000);
}

static void iterate(void) {
  for (;; usleep(1000)) {
    lastin_region_begin("density");
    lastin_region_end();
  }
}

static void tidy_up(int number) {
  MPI_Finalize();  // NOLINT(bugprone-signal-handler): programs do this.
  _exit(number);
}

static void exchange(const char* how, int rank) {
  const int left = (rank + 3) % 4;
  const int right = (rank + 1) % 4;
  int got = 0;
  if (!strcmp(how, "sendrecv")) {
    MPI_Sendrecv(&rank, 1, MPI_INT, right, 0, &got, 1, MPI_INT, left, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    return;
  }
  MPI_Request requests[2];
  MPI_Irecv(&got, 1, MPI_INT, left, 0, MPI_COMM_WORLD, &requests[0]);
  MPI_Isend(&rank, 1, MPI_INT, right, 0, MPI_COMM_WORLD, &requests[1]);
  for (int done = strcmp(how, "poll"); !done; usleep(1000)) {
    MPI_Testall(2, requests, &done, MPI_STATUSES_IGNORE);
  }
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

static void* listen_for_beats(void* unused) {
  for (;;) MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void* beat(void* rank) {
  for (;; usleep(100000)) MPI_Send(NULL, 0, MPI_INT, *(int*)rank ^ 1, 9, MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  const char* how = argv[1];
  const int has_helpers = !strcmp(how, "helpers");
  MPI_Init_thread(&argc, &argv, has_helpers ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &(int){0});
  int rank = 0;
  int got = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!strcmp(how, "tidy")) signal(SIGUSR1, tidy_up);
  if (has_helpers) {
    pthread_create(&(pthread_t){0}, NULL, listen_for_beats, NULL);
    pthread_create(&(pthread_t){0}, NULL, beat, &rank);
  }
  for (int step = 0;; ++step) {
    if (step == 20 && !strcmp(how, "cycle") && (rank == 1 || rank == 2)) {
      MPI_Recv(&got, 1, MPI_INT, 3 - rank, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    if (step == 20 && rank == 2) {
      /* Its last call is one that is not seen to return. */
      MPI_Request never;
      MPI_Irecv(&got, 1, MPI_INT, 1, 1, MPI_COMM_WORLD, &never);
      if (!strcmp(how, "timed")) iterate();
      if (!strcmp(how, "dies")) raise(SIGKILL);
      read_forcing();
    }
    if (step == 20 && !strcmp(how, "finalize")) break;
    /* So often that no rank gets as far as the collective. */
    for (int round = 0; round < 3; ++round) exchange(how, rank);
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(2000);
  }
  MPI_Finalize();
}
