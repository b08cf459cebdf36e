/* A home-made runtime of plain threads and sockets, profiled through lastin's C API.
 *
 *     lastin run -n 4 -- threads_example STEPS [OP NODE STEP MS]...
 *
 * In each step thread 0 runs `advect`, sends a halo to the next node, waits for the previous node's
 * and runs `edge`. The other threads run `mix`. All then meet at a barrier, which is a binary tree
 * of nodes. OP NODE STEP MS makes one run of an op take that much longer. */
#define _GNU_SOURCE
#include <inttypes.h>
#include <lastin/lastin.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

enum { THREADS = 3 };
enum kind { HALO, UP, DOWN };

struct message {
  enum kind kind;
  lastin_record record; /* Last, so that only the bytes in use are sent. */
};

static lastin_node* node;
static lastin_barrier* barrier;
static uint32_t self, nodes, children;
static long steps;
static char** delays;
static int port;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER; /* Guards the rest. */
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static long triggers, halos;
static uint32_t counted;
static lastin_event trigger_event, halo_event;

/* The program goes on without its profiler. */
static void check(lastin_status status) {
  if (status != LASTIN_OK) fprintf(stderr, "node %" PRIu32 ": %s\n", self, lastin_error());
}

static void require(int holds, const char* what) {
  if (holds) return;
  perror(what);
  exit(1);
}

static struct sockaddr_un address_of(uint32_t to) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  snprintf(address.sun_path + 1, sizeof address.sun_path - 1, "threads-%" PRIx64 "-%" PRIu32,
           node != NULL ? lastin_run_id(node) : (uint64_t)getpid(), to);
  return address;
}

static void post(uint32_t to, const struct message* message) {
  const struct sockaddr_un address = address_of(to);
  const size_t size = offsetof(struct message, record.bytes) + message->record.size;
  require(sendto(port, message, size, 0, (const struct sockaddr*)&address, sizeof address) > 0,
          "sendto");
}

static void release(const struct message* down) {
  for (uint32_t i = 1; i <= children; ++i) post(2 * self + i, down);
  ++triggers;
  pthread_cond_broadcast(&changed);
}

/* A thread or a child has arrived. */
static void count(void) {
  if (++counted < THREADS + children) return;
  counted = 0;
  struct message message = {.kind = self == 0 ? DOWN : UP};
  if (self == 0) {
    check(lastin_trigger(barrier, (uint64_t)triggers, &message.record, &trigger_event));
    release(&message);
  } else {
    check(lastin_pass_up(barrier, (uint64_t)triggers, &message.record));
    post((self - 1) / 2, &message);
  }
}

static void listen_to_others(void) {
  for (long left = steps * (1 + children + (self > 0)); left > 0; --left) {
    struct message in;
    require(recv(port, &in, sizeof in, 0) > 0, "recv");
    const int64_t received_ns = lastin_now_ns();
    const lastin_record* record = &in.record;
    pthread_mutex_lock(&lock);
    if (in.kind == HALO) {
      check(lastin_receive(node, record->bytes, record->size, received_ns, &halo_event));
      ++halos;
      pthread_cond_broadcast(&changed);
    } else if (in.kind == UP) {
      check(lastin_combine(barrier, record->bytes, record->size, received_ns));
      count();
    } else {
      struct message down = {.kind = DOWN};
      check(lastin_pass_down(barrier, record->bytes, record->size, received_ns, &down.record,
                             &trigger_event));
      release(&down);
    }
    pthread_mutex_unlock(&lock);
  }
}

/* Waits until `*happened` reaches `times`, and merges its event into `event`. */
static void await(const long* happened, long times, const lastin_event* its, lastin_event* event) {
  pthread_mutex_lock(&lock);
  while (*happened < times) pthread_cond_wait(&changed, &lock);
  lastin_merge(event, its);
  pthread_mutex_unlock(&lock);
}

/* Runs an op that `event` released, and replaces that with the op's end. A real runtime would
 * define each op once. */
static void run(const char* name, int line, long us, uint32_t thread, long step,
                lastin_event* event) {
  lastin_op* op;
  check(lastin_define_op(node, name, __FILE_NAME__, line, &op));
  for (char** delay = delays; *delay != NULL; delay += 4) {
    if (strcmp(delay[0], name) == 0 && atol(delay[1]) == self && atol(delay[2]) == step) {
      us += 1000 * atol(delay[3]);
    }
  }
  const int64_t began_ns = lastin_now_ns();
  usleep((useconds_t)us);
  check(lastin_report_op(node, op, event, thread, began_ns, lastin_now_ns(), event));
}

static void* work(void* number) {
  const uint32_t thread = (uint32_t)(uintptr_t)number;
  lastin_event event = {0};
  for (long step = 0; step < steps; ++step) {
    await(&triggers, step, &trigger_event, &event);
    if (thread == 0) {
      run("advect", __LINE__, 2000, thread, step, &event);
      struct message halo = {.kind = HALO};
      check(lastin_send(node, &event, &halo.record));
      post((self + 1) % nodes, &halo);
      await(&halos, step + 1, &halo_event, &event);
      run("edge", __LINE__, 500, thread, step, &event);
    } else {
      run("mix", __LINE__, 1500, thread, step, &event);
    }
    pthread_mutex_lock(&lock);
    check(lastin_arrive(barrier, (uint64_t)step, &event, 0));
    count();
    pthread_mutex_unlock(&lock);
  }
  return NULL;
}

int main(int argc, char** argv) {
  if (argc % 4 != 2 || (steps = atol(argv[1])) <= 0) {
    fprintf(stderr, "usage: %s STEPS [OP NODE STEP MS]...\n", argv[0]);
    return 2;
  }
  delays = argv + 2;
  check(lastin_open(&node));
  self = lastin_node_index(node);
  nodes = lastin_node_count(node);

  uint32_t* parents = calloc(nodes, sizeof *parents);
  require(parents != NULL, "calloc");
  for (uint32_t i = 1; i < nodes; ++i) {
    parents[i] = (i - 1) / 2;
    children += parents[i] == self;
  }
  check(lastin_define_barrier(node, "step", parents, THREADS, 0, &barrier));
  free(parents);

  const struct sockaddr_un address = address_of(self);
  port = socket(AF_UNIX, SOCK_DGRAM, 0);
  require(bind(port, (const struct sockaddr*)&address, sizeof address) == 0, "bind");
  check(lastin_start(node));

  pthread_t threads[THREADS];
  for (uintptr_t i = 0; i < THREADS; ++i) {
    require(pthread_create(&threads[i], NULL, work, (void*)i) == 0, "pthread_create");
  }
  listen_to_others();
  for (int i = 0; i < THREADS; ++i) pthread_join(threads[i], NULL);

  lastin_winner winner;
  check(lastin_get_winner(barrier, (uint64_t)steps - 1, &winner));
  if (self == 0 && winner.ready_last_count > 0) {
    printf("the last step waited on node %" PRIu32 "\n", winner.node);
  }
  check(lastin_close(node, NULL));
  return 0;
}
