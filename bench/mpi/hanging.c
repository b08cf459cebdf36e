/* hanging SEED LAYOUT HOW: a program that is drawn from the seed, and steps for ever.
 * Unless HOW is `never`, one rank hangs early on, and first leaves its number and the time
 * in the file `hung`. */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kSendrecv, kWaitall, kTestall, kIprobe, kAnySource, kBcast, kReduce, kIbarrier, kVerbs };
enum { kMostPhases = 5, kBeatTag = 99 };

static MPI_Comm own;
static int world_rank, rank, ranks;

__attribute__((noinline)) static void hang(const char* how) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  FILE* const file = fopen("hung.new", "w");
  fprintf(file, "%d %ld.%09ld", world_rank, now.tv_sec, now.tv_nsec);
  fclose(file);
  rename("hung.new", "hung");
  if (strcmp(how, "stop") == 0) raise(SIGSTOP);
  for (volatile int sleeps = strcmp(how, "sleep") == 0;;) {
    if (sleeps) pause();
  }
}

static void communicate(int verb, int distance, int tag) {
  const int to = (rank + distance) % ranks;
  const int from = (rank + ranks - distance) % ranks;
  MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  int got = 0;
  int done = 0;
  if (verb == kSendrecv)
    MPI_Sendrecv(&rank, 1, MPI_INT, to, tag, &got, 1, MPI_INT, from, tag, own, MPI_STATUS_IGNORE);
  if (verb == kWaitall || verb == kTestall) MPI_Irecv(&got, 1, MPI_INT, from, tag, own, requests);
  if (verb >= kWaitall && verb <= kAnySource)
    MPI_Isend(&rank, 1, MPI_INT, to, tag, own, &requests[1]);
  while (verb == kTestall && !done) MPI_Testall(2, requests, &done, MPI_STATUSES_IGNORE);
  while (verb == kIprobe && !done) MPI_Iprobe(from, tag, own, &done, MPI_STATUS_IGNORE);
  if (verb == kIprobe || verb == kAnySource)
    MPI_Recv(&got, 1, MPI_INT, MPI_ANY_SOURCE, tag, own, MPI_STATUS_IGNORE);
  if (verb == kBcast) MPI_Bcast(&got, 1, MPI_INT, distance, own);
  if (verb == kReduce) MPI_Reduce(&rank, &got, 1, MPI_INT, MPI_SUM, distance, own);
  if (verb == kIbarrier) MPI_Ibarrier(own, requests);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

static void* listen_for_beats(void* unused) {
  for (;;)
    MPI_Recv(unused, 0, MPI_INT, MPI_ANY_SOURCE, kBeatTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void* beat(void* unused) {
  for (;; usleep(100000)) MPI_Send(unused, 0, MPI_INT, world_rank ^ 1, kBeatTag, MPI_COMM_WORLD);
}

/* The servers poll for output, and agree among themselves to go on. */
static void serve(void) {
  for (int found = 0;; usleep(2000)) {
    MPI_Iprobe(MPI_ANY_SOURCE, kBeatTag, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    if (found)
      MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, kBeatTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(own);
  }
}

int main(int argc, char** argv) {
  const int threads = strcmp(argv[2], "threads") == 0;
  const int servers = strcmp(argv[2], "servers") == 0;
  const int idle = strcmp(argv[2], "idle") == 0;
  MPI_Init_thread(&argc, &argv, threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &(int){0});
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  unsigned seed = (unsigned)strtoul(argv[1], NULL, 10) * 2654435761U;
  const int hung = rand_r(&seed) % ranks;
  /* Two ranks other than the hung one form the second part, if there is one. */
  const int second = (hung + 1 + rand_r(&seed) % (ranks - 2)) % ranks;
  const int apart =
      !threads && strcmp(argv[2], "plain") != 0 && (world_rank + ranks - second) % ranks < 2;
  MPI_Comm_split(MPI_COMM_WORLD, apart, 0, &own);
  MPI_Comm_rank(own, &rank);
  MPI_Comm_size(own, &ranks);
  if (apart && servers) serve();
  if (apart && idle) listen_for_beats(NULL);
  if (threads) pthread_create(&(pthread_t){0}, NULL, listen_for_beats, NULL);
  if (threads) pthread_create(&(pthread_t){0}, NULL, beat, NULL);
  const int phases = 1 + rand_r(&seed) % kMostPhases;
  int phases_left = strcmp(argv[3], "never") == 0
                        ? -1
                        : (10 + rand_r(&seed) % 20) * phases + rand_r(&seed) % phases;
  for (int step = 1;; ++step) {
    unsigned in_step = seed;
    for (int phase = 0; phase < phases; ++phase) {
      usleep(500 + rand_r(&in_step) % 3000);
      if (phases_left-- == 0 && world_rank == hung) hang(argv[3]);
      const int verb = rand_r(&in_step) % kVerbs;
      communicate(verb, 1 + rand_r(&in_step) % (ranks - 1), phase);
    }
    if (servers && step % 8 == 0) MPI_Send(NULL, 0, MPI_INT, second, kBeatTag, MPI_COMM_WORLD);
    MPI_Barrier(own);
  }
}
