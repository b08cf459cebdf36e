/* delays SCENARIO STEPS [TRUTH_PREFIX]
 *
 * Each step ends in an allreduce over the world. In every third step from the 40th, one rank is
 * 5 ms slower in `physics`, and the scenario decides how that reaches the last rank to arrive.
 * Each rank writes its losses, as losses.h says, and TRUTH_PREFIX.RANK: for each step, when it
 * arrived on the machine's clock, when it left, whether it made up for a delay by waiting less, and
 * when it entered and left each of the step's sums. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "lastin/regions.h"
#include "losses.h"

enum { kLarge = 1 << 17, kFirstDelayed = 40, kStepsApart = 3, kDelayUs = 5000 };

static int rank, size, step, slow, hop; /* `hop` counts ranks onwards from the slow one. */
static int before, after;               /* Neighbours in a line that starts at the slow rank. */
static double value, other, large_out[kLarge], large_in[kLarge];
static long long marks[8];
static int marked;
static int turn; /* It changes with each delay. */
static int made_up;
static MPI_Comm pairs, shifted, half, bridge;

static int delay_us(void) {
  const int due = step >= kFirstDelayed && (step - kFirstDelayed) % kStepsApart == 0;
  return due && rank == slow ? kDelayUs : 0;
}

/* A helper of the kind that models hide MPI in. */
__attribute__((noinline)) static void global_sum(MPI_Comm comm) {
  marks[marked++] = end_lap();
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comm);
  marks[marked++] = end_lap();
  value = value / size + rank * 0.1;
}

/* The empty send ends the stretch here, whatever the scenario does next. */
__attribute__((noinline)) static void physics(void) {
  nap(300, delay_us());
  MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
  value += 1;
}

/* Makes each rank down the line later than the one before. */
static void settle(void) { nap(100, 0); }

static void direct(void) { physics(); }

static void blocking(void) {
  physics();
  MPI_Recv(&other, 1, MPI_DOUBLE, before, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  settle();
  MPI_Send(&value, 1, MPI_DOUBLE, after, 1, MPI_COMM_WORLD);
}

static void any_source(void) {
  physics();
  if (hop > 0) {
    MPI_Recv(&other, 1, MPI_DOUBLE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  settle();
  MPI_Send(&value, 1, MPI_DOUBLE, after, step, MPI_COMM_WORLD);
}

/* The second of two wildcards is waited for first, and only the second message is late. */
static void wildcard_order(void) {
  MPI_Request requests[2];
  double first;
  const int from = hop > 0 ? MPI_ANY_SOURCE : MPI_PROC_NULL;
  MPI_Irecv(&first, 1, MPI_DOUBLE, from, 1, MPI_COMM_WORLD, &requests[0]);
  MPI_Irecv(&other, 1, MPI_DOUBLE, from, 1, MPI_COMM_WORLD, &requests[1]);
  MPI_Send(&value, 1, MPI_DOUBLE, after, 1, MPI_COMM_WORLD);
  physics();
  MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
  settle();
  MPI_Send(&value, 1, MPI_DOUBLE, after, 1, MPI_COMM_WORLD);
  MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
}

static void sendrecv(void) {
  physics();
  for (int round = 0; round < 2; ++round) {
    MPI_Sendrecv(&value, 1, MPI_DOUBLE, after, 1, &other, 1, MPI_DOUBLE, before, 1, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    if (hop == round + 1) nap(300, 0);
  }
}

/* Every way to complete a request, in turn. */
static void complete(MPI_Request* requests) {
  int flag = 0, index, count = 0, indexes[2];
  switch (turn % 8) {
    case 0:
      MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
      break;
    case 1:
      MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
      break;
    case 2:
      MPI_Waitany(2, requests, &index, MPI_STATUS_IGNORE);
      break;
    case 3:
      MPI_Waitsome(2, requests, &count, indexes, MPI_STATUSES_IGNORE);
      break;
    case 4:
      while (!flag) MPI_Test(&requests[1], &flag, MPI_STATUS_IGNORE);
      break;
    case 5:
      while (!flag) MPI_Testall(2, requests, &flag, MPI_STATUSES_IGNORE);
      break;
    case 6:
      while (!flag) MPI_Testany(2, requests, &index, &flag, MPI_STATUS_IGNORE);
      break;
    default:
      while (count == 0) MPI_Testsome(2, requests, &count, indexes, MPI_STATUSES_IGNORE);
  }
}

static void nonblocking(void) {
  MPI_Request requests[2] = {MPI_REQUEST_NULL};
  MPI_Irecv(&other, 1, MPI_DOUBLE, before, 1, MPI_COMM_WORLD, &requests[1]);
  physics();
  complete(requests);
  settle();
  MPI_Isend(&value, 1, MPI_DOUBLE, after, 1, MPI_COMM_WORLD, &requests[0]);
  MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
}

static void persistent(void) {
  static MPI_Request in, out;
  if (step == 0) {
    MPI_Recv_init(&other, 1, MPI_DOUBLE, (rank + size - 1) % size, 1, MPI_COMM_WORLD, &in);
    MPI_Send_init(&value, 1, MPI_DOUBLE, (rank + 1) % size, 1, MPI_COMM_WORLD, &out);
  }
  if (hop > 0) MPI_Startall(1, &in);
  physics();
  MPI_Wait(&in, MPI_STATUS_IGNORE);
  settle();
  if (hop < size - 1) MPI_Start(&out);
  MPI_Wait(&out, MPI_STATUS_IGNORE);
}

static void probe(void) {
  MPI_Message message;
  int flag = 0;
  physics();
  if (turn % 3 == 0) {
    MPI_Mprobe(before, 1, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
    MPI_Mrecv(&other, 1, MPI_DOUBLE, &message, MPI_STATUS_IGNORE);
  } else {
    if (turn % 3 == 1) MPI_Probe(before, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (!flag) MPI_Iprobe(before, 1, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
    MPI_Recv(&other, 1, MPI_DOUBLE, before, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  settle();
  MPI_Send(&value, 1, MPI_DOUBLE, after, 1, MPI_COMM_WORLD);
}

/* The senders wait for a late receiver. */
static void late_receiver(void) {
  physics();
  MPI_Ssend(&value, 1, MPI_DOUBLE, before, 1, MPI_COMM_WORLD);
  settle();
  MPI_Recv(&other, 1, MPI_DOUBLE, after, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* The receive is posted in time, but a large message moves only once its rank is back in MPI. */
static void no_progress(void) {
  MPI_Request request;
  MPI_Irecv(large_in, kLarge, MPI_DOUBLE, after, 1, MPI_COMM_WORLD, &request);
  if (hop == 0) physics();
  if (hop > 0) nap(200, 0);
  MPI_Send(large_out, kLarge, MPI_DOUBLE, before, 1, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (hop > 0) physics();
}

static void rooted(void) {
  const int root = (slow + 1) % size;
  physics();
  if (turn % 2 == 0) MPI_Bcast(&other, 1, MPI_DOUBLE, slow, MPI_COMM_WORLD);
  MPI_Reduce(&value, &other, 1, MPI_DOUBLE, MPI_SUM, root, MPI_COMM_WORLD);
  MPI_Bcast(&other, 1, MPI_DOUBLE, root, MPI_COMM_WORLD);
  if (hop == size - 1) nap(300, 0);
}

static void subcommunicator(void) {
  physics();
  global_sum(pairs);
  settle();
  global_sum(shifted);
  if (hop > 0) nap(300, 0);
}

static void intercommunicator(void) {
  physics();
  MPI_Barrier(bridge);
  if (hop % 2 == 1) nap(300, 0);
}

static void started_collective(void) {
  MPI_Request request;
  if (turn % 2 == 0) physics();
  MPI_Iallreduce(&value, &other, 1, MPI_DOUBLE, MPI_SUM, pairs, &request);
  if (turn % 2 == 1) physics();
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (hop > 0) nap(300, 0);
}

enum { kChats = 20 };

/* What the second thread of a step lost. */
struct Chatter {
  long long asked_ns; /* When it was to be made. */
  struct Loss start;
  struct Loss calls[kChats];
  int slept[kChats];
};

static void* chatter(void* witness) {
  struct Chatter* const seen = witness;
  struct Clocks from = read_clocks();
  seen->start = off_core((struct Clocks){0, seen->asked_ns, from.sleeps}, from, 0);
  double out = rank, in;
  for (int i = 0; i < kChats; ++i) {
    MPI_Sendrecv(&out, 1, MPI_DOUBLE, (rank + 1) % size, 9, &in, 1, MPI_DOUBLE,
                 (rank + size - 1) % size, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    const struct Clocks to = read_clocks();
    seen->calls[i] = off_core(from, to, 0);
    seen->slept[i] = to.sleeps > from.sleeps;
    from = to;
  }
  return NULL;
}

/* A late start or a lost core holds up other ranks' threads, whenever this one is joined. A sleep
 * in a call is only a wait for those, unless it has outlasted the main thread's work. */
static void note_losses(const struct Chatter* seen, long long joining_ns) {
  note_loss(seen->start);
  const int was_awaited = seen->calls[kChats - 1].to_ns > joining_ns;
  for (int i = 0; i < kChats; ++i) {
    struct Loss loss = seen->calls[i];
    if (seen->slept[i] && !was_awaited) loss.lost_ns = loss.queued_ns;
    note_loss(loss);
  }
}

/* A new thread in each step sends beside the main one. No two ranks' threads share a core, since
 * one that polls would keep the other waiting for a time slice, and so outdo the delay. */
static void threads(void) {
  static cpu_set_t core;
  if (step == 0) {
    core = core_of(size + rank);
    const cpu_set_t main_core = core_of(rank);
    sched_setaffinity(0, sizeof main_core, &main_core);
  }
  pthread_attr_t placed;
  pthread_attr_init(&placed);
  pthread_attr_setaffinity_np(&placed, sizeof core, &core);
  pthread_t thread;
  struct Chatter seen = {.asked_ns = now_ns()};
  pthread_create(&thread, &placed, chatter, &seen);
  pthread_attr_destroy(&placed);
  end_lap_of(0, 0);
  blocking();
  const long long joining_ns = end_lap();
  pthread_join(thread, NULL);
  end_lap_of(0, 0);
  note_losses(&seen, joining_ns);
}

static void regions(void) {
  lastin_region_begin("dynamics");
  settle();
  lastin_region_begin("physics région");
  physics();
  lastin_region_end();
  lastin_region_end();
}

static void slow_sum(void* in, void* out, int* count, MPI_Datatype* type) {
  (void)count, (void)type;
  *(double*)out += *(double*)in;
  if (delay_us() > 0) nap(0, delay_us());
}

/* The time goes inside a call, with nobody to wait for. */
static void inside_call(void) {
  static MPI_Op op;
  if (step == 0) MPI_Op_create(slow_sum, 1, &op);
  settle();
  MPI_Barrier(pairs);
  MPI_Allreduce(&value, &other, 1, MPI_DOUBLE, op, pairs);
}

#include "corners.h"

static const struct {
  const char* name;
  void (*run)(void);
} kScenarios[] = {
#define SCENARIO(name) \
  { #name, name }
    SCENARIO(direct),
    SCENARIO(blocking),
    SCENARIO(any_source),
    SCENARIO(wildcard_order),
    SCENARIO(sendrecv),
    SCENARIO(nonblocking),
    SCENARIO(persistent),
    SCENARIO(probe),
    SCENARIO(cancelled),
    SCENARIO(late_receiver),
    SCENARIO(no_progress),
    SCENARIO(rooted),
    SCENARIO(subcommunicator),
    SCENARIO(intercommunicator),
    SCENARIO(started_collective),
    SCENARIO(threads),
    SCENARIO(regions),
    SCENARIO(inside_call),
    SCENARIO(cancelled_first),
    SCENARIO(get_status),
    SCENARIO(inactive),
    SCENARIO(busy_polls),
    SCENARIO(full_queue),
    SCENARIO(replace),
    SCENARIO(inter_root),
    SCENARIO(started_dup),
    SCENARIO(failed_wait),
    SCENARIO(unknown_source),
};

int main(int argc, char** argv) {
  void (*scenario)(void) = NULL;
  for (size_t i = 0; argc > 2 && i < sizeof kScenarios / sizeof *kScenarios; ++i) {
    if (strcmp(argv[1], kScenarios[i].name) == 0) scenario = kScenarios[i].run;
  }
  if (scenario == NULL) return 2;
  int provided;
  MPI_Init_thread(&argc, &argv, scenario == threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE,
                  &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &pairs);
  MPI_Comm_split(MPI_COMM_WORLD, (rank + 1) % size / 2, 0, &shifted);
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - rank % 2, 7, &bridge);

  char path[4096];
  snprintf(path, sizeof path, "%s.%d", argc > 3 ? argv[3] : "", rank);
  FILE* truth = fopen(argc > 3 ? path : "/dev/null", "w");
  setvbuf(truth, malloc(1 << 22), _IOFBF, 1 << 22);
  for (step = 0; step < atoi(argv[2]); ++step) {
    turn = step / kStepsApart;
    slow = (int)((unsigned)turn * 2654435761U / 7 % (unsigned)size);
    hop = (rank + size - slow) % size;
    before = hop == 0 ? MPI_PROC_NULL : (rank + size - 1) % size;
    after = hop == size - 1 ? MPI_PROC_NULL : (rank + 1) % size;
    scenario();
    global_sum(MPI_COMM_WORLD);
    fprintf(truth, "%lld %lld %d", marks[marked - 2], marks[marked - 1], made_up);
    for (int i = 0; i < marked; ++i) fprintf(truth, " %lld", marks[i]);
    fputc('\n', truth);
    marked = made_up = 0;
    end_lap_of(0, 0);
  }
  fclose(truth);
  if (argc > 3) write_losses(argv[3], rank);
  if (rank == 0) printf("%a\n", value);
  return MPI_Finalize();
}
