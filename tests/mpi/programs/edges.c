/* edges CASE: the corners of MPI, one a run. */
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#include "scheduler.h"

static int rank, size;

static void barriers(MPI_Comm comm, int count) {
  for (int i = 0; i < count; ++i) MPI_Barrier(comm);
}

static void steps(int count) {
  for (int i = 0; i < count; ++i) {
    usleep(500);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

static long long now_ns(void) { return read_ns(CLOCK_MONOTONIC); }
static long long off_core_ns(void) { return now_ns() - read_ns(CLOCK_THREAD_CPUTIME_ID); }

/* When this rank was done with its first work in each step, which shows how late it really was. */
static void write_times(const long long* times_ns, int count) {
  char path[32];
  snprintf(path, sizeof path, "times.%d", rank);
  FILE* file = fopen(path, "w");
  if (file == NULL) abort();
  for (int i = 0; i < count; ++i) fprintf(file, "%lld\n", times_ns[i]);
  fclose(file);
}

static void work(int work_us) {
  if (work_us == 0) return;
  for (const double began = MPI_Wtime(); MPI_Wtime() - began < work_us * 1e-6;) continue;
}

static void burst(int count, int work_us) {
  for (int i = 0; i < count; ++i) {
    work(work_us);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

/* 18 generations, among calls that are none. At most 16 ranks. */
static void variants(void) {
  int in[16] = {0}, out[16], ones[16], places[16], bytes[16];
  MPI_Datatype types[16];
  MPI_Request request;
  MPI_Comm world = MPI_COMM_WORLD, copy;
  for (int i = 0; i < 16; ++i) ones[i] = 1, places[i] = i, bytes[i] = 4 * i, types[i] = MPI_INT;
#define BOTH(blocking, started, ...)    \
  MPI_##blocking(__VA_ARGS__);          \
  MPI_##started(__VA_ARGS__, &request); \
  MPI_Wait(&request, MPI_STATUS_IGNORE)
  BOTH(Barrier, Ibarrier, world);
  BOTH(Allreduce, Iallreduce, MPI_IN_PLACE, in, 1, MPI_INT, MPI_SUM, world);
  BOTH(Allgather, Iallgather, in, 1, MPI_INT, out, 1, MPI_INT, world);
  BOTH(Allgatherv, Iallgatherv, in, 1, MPI_INT, out, ones, places, MPI_INT, world);
  BOTH(Alltoall, Ialltoall, in, 1, MPI_INT, out, 1, MPI_INT, world);
  BOTH(Alltoallv, Ialltoallv, in, ones, places, MPI_INT, out, ones, places, MPI_INT, world);
  BOTH(Alltoallw, Ialltoallw, in, ones, bytes, types, out, ones, bytes, types, world);
  BOTH(Reduce_scatter, Ireduce_scatter, in, out, ones, MPI_INT, MPI_SUM, world);
  BOTH(Reduce_scatter_block, Ireduce_scatter_block, in, out, 1, MPI_INT, MPI_SUM, world);
  BOTH(Bcast, Ibcast, in, 1, MPI_INT, 0, world);
  BOTH(Gather, Igather, in, 1, MPI_INT, out, 1, MPI_INT, 1, world);
  BOTH(Scan, Iscan, in, out, 1, MPI_INT, MPI_SUM, world);
  MPI_Comm_dup(world, &copy);
  MPI_Comm_free(&copy);
  MPI_File file; /* Its library makes collective calls of its own. */
  MPI_File_open(world, "file", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_write_at_all(file, 4 * rank, in, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
}

/* On 4 ranks. Each communicator gets its own number of generations. */
static void communicators(void) {
  MPI_Comm comm, half, bridge;
  MPI_Request request;
  MPI_Group all, some;
  for (int count = 1; count <= 2; ++count) { /* MPI may hand out the same handle again. */
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    barriers(comm, count);
    MPI_Comm_free(&comm);
  }
  MPI_Comm_split(MPI_COMM_WORLD, rank == 0 ? MPI_UNDEFINED : 1, -rank, &comm);
  if (rank != 0) barriers(comm, 3);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &half);
  MPI_Comm_set_name(half, rank < 2 ? "ocean" : "<b>atmos/phère");
  barriers(half, 4);
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &comm);
  MPI_Comm_set_name(comm, "column");
  barriers(comm, 5);
  /* Only the leaders use the tag, and spaces at a name's end do not count. */
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, rank % 2 ? rank : 7, &bridge);
  MPI_Comm_set_name(bridge, "coupler  ");
  barriers(bridge, 6);
  MPI_Intercomm_merge(bridge, rank < 2, &comm);
  MPI_Comm_set_name(comm, "world");
  barriers(comm, 7);
  MPI_Comm_idup(MPI_COMM_WORLD, &comm, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  barriers(comm, 8);
  MPI_Comm_group(MPI_COMM_WORLD, &all);
  MPI_Group_incl(all, 2, (int[]){3, 1}, &some);
  if (rank % 2 == 1) {
    MPI_Comm_create_group(MPI_COMM_WORLD, some, 0, &comm);
    barriers(comm, 9);
  }
  MPI_Cart_create(MPI_COMM_WORLD, 1, &size, (int[]){1}, 1, &comm);
  barriers(comm, 10);
  barriers(MPI_COMM_SELF, 3);
  barriers(MPI_COMM_WORLD, 11);
}

/* One after another, and then side by side. */
static void many_communicators(void) {
  MPI_Comm comms[300];
  for (int i = 0; i < 300; ++i) {
    MPI_Comm_dup(MPI_COMM_WORLD, &comms[0]);
    barriers(comms[0], 2);
    MPI_Comm_free(&comms[0]);
  }
  for (int i = 0; i < 300; ++i) MPI_Comm_dup(MPI_COMM_WORLD, &comms[i]);
  for (int i = 0; i < 300; ++i) barriers(comms[i], 1);
}

/* Rank 1 is late ten steps before the end. Rank 0 prints its peak memory halfway and at the end. */
static void communicator_per_step(int count, int work_us) {
  long long slept_ns = 0;
  for (int step = 0; step < count; ++step) {
    work(work_us);
    MPI_Comm comm;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    if (rank == 1 && step == count - 10) {
      slept_ns -= now_ns();
      usleep(500000);
      slept_ns += now_ns();
    }
    MPI_Barrier(comm);
    MPI_Comm_free(&comm);
    MPI_Barrier(MPI_COMM_WORLD);
    struct rusage usage;
    if (rank != 0 || (step != count / 2 && step != count - 1)) continue;
    getrusage(RUSAGE_SELF, &usage);
    printf("%ld%c", usage.ru_maxrss, step == count - 1 ? '\n' : ' ');
    if (step == count - 1) fflush(stdout);
  }
  write_times(&slept_ns, 1);
}

/* Right after generation 99, with no MPI_Finalize. */
static void sudden_end(const char* how) {
  steps(100);
  if (strcmp(how, "exit") == 0) exit(0);
  if (strcmp(how, "term") == 0) raise(SIGTERM);
  if (rank == 1) raise(SIGKILL);
  pause();
}

/* Until it is ended from outside. Rank 0 keeps the count of finished steps in the file "done". */
static void endless(void) {
  const int file = open("done", O_WRONLY | O_CREAT, 0600);
  for (long done = 1;; ++done) {
    steps(1);
    if (rank == 0 && pwrite(file, &done, sizeof done, 0) < 0) abort();
  }
}

/* Rank 1 writes random words into lastin's shared memory, as a stray pointer might. */
static void scribble(unsigned seed) {
  unsigned long begin = 0, end = 0;
  char line[512];
  FILE* maps = fopen("/proc/self/maps", "r");
  while (fgets(line, sizeof line, maps) != NULL) {
    if (strstr(line, "lastin-timeline") != NULL) sscanf(line, "%lx-%lx", &begin, &end);
  }
  fclose(maps);
  if (begin == end) abort();
  for (int round = 0; round < 30; ++round) {
    steps(10);
    /* With some seeds it keeps to the first megabytes, which are the ones in use. */
    const unsigned long words = (seed % 2 == 0 ? end - begin : 2500000) / sizeof(long);
    for (int i = 0; rank == 1 && i < 20000; ++i) {
      ((long*)begin)[rand_r(&seed) % words] = (long)rand_r(&seed) << rand_r(&seed) % 33;
    }
  }
}

/* A child that lets each process whose id it is sent go on 50 ms after it has stopped. */
static int start_waker(void) {
  int ends[2];
  if (pipe(ends) != 0) abort();
  if (fork() != 0) return ends[1];
  close(ends[1]);
  for (pid_t pid; read(ends[0], &pid, sizeof pid) > 0; kill(pid, SIGCONT)) {
    char path[64], state = 0;
    snprintf(path, sizeof path, "/proc/%d/stat", pid);
    while (state != 'T') {
      FILE* status = fopen(path, "r");
      if (status == NULL || fscanf(status, "%*d %*s %c", &state) != 1) _exit(1);
      fclose(status);
    }
    usleep(50000);
  }
  _exit(0);
}

static void stop(pid_t pid, int waker) {
  if (write(waker, &pid, sizeof pid) < 0) abort();
  kill(pid, SIGSTOP);
}

/* Rank 1 is stopped in step 60 in a barrier, in 120 in a receive, and in 180 outside MPI. In the
 * first two it has been waiting for rank 0, which stops it and then turns up. So it has in step
 * 240, where rank 0 first fills its queue with messages that it receives only after the barrier. */
static void stopped(int waker) {
  pid_t victim = getpid();
  MPI_Bcast(&victim, sizeof victim, MPI_BYTE, 1, MPI_COMM_WORLD);
  for (int step = 0; step < 260; ++step) {
    const int inside = step == 60 || step == 120 || step == 240;
    const int backlog = step == 240 ? 3000 : 0;
    usleep(rank == 0 && inside ? 5000 : 500);
    if (rank == 0 ? inside : rank == 1 && step == 180) stop(victim, waker);
    if (step == 120 && rank == 0) MPI_Ssend(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (step == 120 && rank == 1) {
      MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    if (rank == 0 && backlog > 0) usleep(1000);
    for (int i = 0; rank == 0 && i < backlog; ++i) MPI_Send(&i, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0, got; rank == 1 && i < backlog; ++i) {
      MPI_Recv(&got, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
  }
}

static void* continue_pair(void* pids) {
  usleep(500000);
  for (int each = 1; each <= 2; ++each) kill(((pid_t*)pids)[each], SIGCONT);
  return NULL;
}

/* Ranks 1 and 2 of three are stopped together for 0.5 s, inside barrier 60, as a host's would be.
 */
static void stopped_together(void) {
  pid_t own = getpid(), pids[3];
  pthread_t waker;
  MPI_Gather(&own, sizeof own, MPI_BYTE, pids, sizeof own, MPI_BYTE, 0, MPI_COMM_WORLD);
  steps(60);
  if (rank == 0) {
    usleep(50000);
    for (int each = 1; each <= 2; ++each) kill(pids[each], SIGSTOP);
    usleep(10000);
    pthread_create(&waker, NULL, continue_pair, pids);
  }
  steps(20);
  if (rank == 0) pthread_join(waker, NULL);
}

/* Ranks 1 and 2 hold generation 20 until the file "go" exists. */
static void hang(void) {
  steps(20);
  while ((rank == 1 || rank == 2) && access("go", F_OK) != 0) usleep(1000);
  steps(20);
}

/* Until the file `go` is there, no variable can be read, as in the middle of a setenv. And a file
 * of the program's stands where standard error was. */
static void unreadable_variables(void) {
  static char* freed[] = {(char*)8, NULL};
  char** const before = environ;
  const int errors = dup(STDERR_FILENO);
  steps(20);
  dup2(fileno(fopen("data", "a")), STDERR_FILENO);
  environ = freed;
  fputc('.', stderr);
  while (access("go", F_OK) != 0) usleep(1000);
  environ = before;
  dup2(errors, STDERR_FILENO);
  steps(20);
}

/* It begins when the file `go` appears, and ends once that is gone. */
static void solves_on_cue(int solves, int iterations) {
  steps(20);
  while (access("go", F_OK) != 0) usleep(1000);
  for (int i = 0; i < solves; ++i) {
    MPI_Comm copy;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    barriers(copy, iterations);
    MPI_Comm_free(&copy);
  }
  while (access("go", F_OK) == 0) usleep(1000);
}

/* Messages pass round a ring 40,000 times between two barriers, and one is 100 ms late early on.
 * Each rank writes down its time off the core. */
static void seldom(void) {
  const long long before_ns = off_core_ns();
  MPI_Barrier(MPI_COMM_WORLD);
  for (int round = 0; round < 40000; ++round) {
    if (round == 2000 && rank == 1) usleep(100000);
    MPI_Sendrecv(NULL, 0, MPI_INT, (rank + 1) % size, 0, NULL, 0, MPI_INT, (rank + size - 1) % size,
                 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (const double began = MPI_Wtime(); MPI_Wtime() - began < 5e-6;) continue;
  }
  if (rank == 0) usleep(1000);
  MPI_Barrier(MPI_COMM_WORLD);
  write_times(&(long long){off_core_ns() - before_ns}, 1);
}

/* Each rank in turn is 30 ms late, ahead of more halo exchanges than a ring holds. */
static void long_halos(void) {
  long long ready_ns[8];
  for (int step = 0; step < 8; ++step) {
    usleep(step >= 4 && rank == step % size ? 30000 : 200);
    ready_ns[step] = now_ns();
    for (int round = 0; round < 15000; ++round) {
      MPI_Request requests[4];
      for (int side = 0; side < 2; ++side) {
        const int from = (rank + size + 1 - 2 * side) % size,
                  to = (rank + size - 1 + 2 * side) % size;
        MPI_Irecv(NULL, 0, MPI_INT, from, side, MPI_COMM_WORLD, &requests[side]);
        MPI_Isend(NULL, 0, MPI_INT, to, side, MPI_COMM_WORLD, &requests[2 + side]);
      }
      MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  write_times(ready_ns, 8);
}

/* What an optimiser makes of a loop with a rare branch. */
static void copied_call(void) {
  steps(50);
  if (rank == 1) {
    usleep(100000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  steps(rank == 1 ? 9 : 10);
}

static void errors(void) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (MPI_Send(NULL, 0, MPI_INT, size + 5, 0, MPI_COMM_WORLD) == MPI_SUCCESS) abort();
  if (MPI_Bcast(NULL, 0, MPI_INT, size + 5, MPI_COMM_WORLD) == MPI_SUCCESS) abort();
  steps(20);
}

/* Takes whatever is sent to it, so a message of anyone else's would show. */
static void gullible(void) {
  int got = -1, all[16];
  MPI_Request request;
  MPI_Irecv(&got, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &request);
  MPI_Allgather(&rank, 1, MPI_INT, all, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Send(&rank, 1, MPI_INT, (rank + 1) % size, 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Errhandler handler;
  MPI_Comm_get_errhandler(MPI_COMM_WORLD, &handler);
  if (got != (rank + size - 1) % size || handler != MPI_ERRORS_ARE_FATAL) abort();
  for (int i = 0; i < size; ++i) {
    if (all[i] != i) abort();
  }
}

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
  if (argc < 2) return 2;
#if MPI_VERSION >= 4
  if (IS("session")) {
    MPI_Session session;
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
    return MPI_Session_finalize(&session);
  }
#endif
  const int waker = IS("stopped") || IS("stopped_at_once") ? start_waker() : -1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (IS("steps")) steps(argc > 2 ? atoi(argv[2]) : 20);
  if (IS("burst")) burst(atoi(argv[2]), atoi(argv[3]));
  if (IS("variants")) variants();
  if (IS("communicators")) communicators();
  if (IS("many_communicators")) many_communicators();
  if (IS("stopped")) stopped(waker);
  if (IS("stopped_together")) stopped_together();
  if (IS("stopped_at_once")) {
    if (rank == 1) stop(getpid(), waker);
    steps(1);
  }
  if (IS("communicator_per_step")) communicator_per_step(atoi(argv[2]), atoi(argv[3]));
  if (IS("communicators_on_cue")) {
    hang();
    communicator_per_step(atoi(argv[2]), 0);
    while (access("go", F_OK) == 0) usleep(1000);
  }
  if (IS("solves_on_cue")) solves_on_cue(atoi(argv[2]), atoi(argv[3]));
  if (IS("sudden_end")) sudden_end(argv[2]);
  if (IS("scribble")) scribble((unsigned)atoi(argv[2]));
  if (IS("endless")) endless();
  if (IS("hang")) hang();
  if (IS("unreadable_variables")) unreadable_variables();
  if (IS("seldom")) seldom();
  if (IS("long_halos")) long_halos();
  if (IS("copied_call")) copied_call();
  if (IS("gullible")) gullible();
  if (IS("errors")) errors();
  if (IS("abort") || IS("crash")) {
    steps(20);
    if (rank == 1 && IS("abort")) MPI_Abort(MPI_COMM_WORLD, 7);
    if (rank == 1) usleep(1000000), raise(SIGKILL);
    steps(1);
  }
  return MPI_Finalize();
}
