/* Four single-threaded nodes read messages only when they need them. They meet at a barrier whose
 * root is node 1, with node 3 below node 2. The arguments are words:
 *
 *   split           A node works on the next step before it waits for this one's trigger.
 *   direct          The root tells every node of a trigger itself.
 *   halos           Each node sends to both neighbours, and its first send takes 3 ms.
 *   slow-op         All nodes' op is slow in step 40.
 *   slow-between    All nodes lose time before that op.
 *   hung-root       The root's op does not end in that step.
 *   stop            Node 3 is stopped for 4 s in that step.
 *   stop-at-first   It is stopped while it waits for the first trigger. */
#define _GNU_SOURCE
#include <inttypes.h>
#include <lastin/lastin.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum { NODES = 4, ROOT = 1, STEPS = 100, ODD_STEP = 40, DELAY_US = 1000000 };
enum kind { UP, DOWN, HALO };

struct message {
  enum kind kind;
  int step;
  lastin_record record;
};

static const uint32_t parents[NODES] = {1, 1, 1, 2};
static char** words;
static lastin_node* node;
static lastin_barrier* barrier;
static uint32_t self;
static int port, children, triggers, counted[STEPS], halos[STEPS];
static lastin_event released[STEPS], came[STEPS];

static int given(const char* word) {
  for (char** one = words; *one != NULL; ++one) {
    if (strcmp(*one, word) == 0) return 1;
  }
  return 0;
}

/* The program goes on once profiling is over. */
static void check(lastin_status status) {
  if (status != LASTIN_INVALID) return;
  fprintf(stderr, "%s\n", lastin_error());
  abort();
}

static struct sockaddr_un address_of(uint32_t to) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  snprintf(address.sun_path + 1, sizeof address.sun_path - 1, "tree-%" PRIx64 "-%" PRIu32,
           lastin_run_id(node), to);
  return address;
}

static void post(uint32_t to, const struct message* message) {
  const struct sockaddr_un address = address_of(to);
  sendto(port, message, sizeof *message, 0, (const struct sockaddr*)&address, sizeof address);
}

static void release(const struct message* down) {
  for (uint32_t to = 0; to < NODES; ++to) {
    if (to != self && self == (given("direct") ? ROOT : parents[to])) post(to, down);
  }
  ++triggers;
}

static void count(int step) {
  struct message message = {self == ROOT ? DOWN : UP, step};
  if (++counted[step] <= children) return;
  if (self != ROOT) {
    check(lastin_pass_up(barrier, step, &message.record));
    post(parents[self], &message);
    return;
  }
  while (triggers < STEPS && counted[triggers] > children) {
    check(lastin_trigger(barrier, triggers, &message.record, &released[triggers]));
    release(&message);
  }
}

static void read_until(const int* counter, int least) {
  while (*counter < least) {
    struct message in, down = {DOWN};
    lastin_event event;
    if (recv(port, &in, sizeof in, 0) < 0) abort();
    const lastin_record* record = &in.record;
    if (in.kind == UP) {
      check(lastin_combine(barrier, record->bytes, record->size, LASTIN_TIME_UNKNOWN));
      count(in.step);
    } else if (in.kind == DOWN) {
      check(lastin_pass_down(barrier, record->bytes, record->size, LASTIN_TIME_UNKNOWN,
                             &down.record, &released[triggers]));
      release(&down);
    } else {
      check(lastin_receive(node, record->bytes, record->size, LASTIN_TIME_UNKNOWN, &event));
      lastin_merge(&came[in.step], &event);
      ++halos[in.step];
    }
  }
}

static void exchange(int step, lastin_event* event) {
  for (uint32_t way = 1; way < NODES; way += 2) {
    struct message halo = {HALO, step};
    check(lastin_send(node, event, &halo.record));
    if (way == 1) usleep(3000);
    post((self + way) % NODES, &halo);
  }
  read_until(&halos[step], 2);
  lastin_merge(event, &came[step]);
}

static void stop(void) {
  struct sigevent go_on = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGCONT};
  const struct itimerspec often = {{4, 0}, {4, 0}};
  timer_t timer;
  if (timer_create(CLOCK_MONOTONIC, &go_on, &timer) != 0) abort();
  timer_settime(timer, 0, &often, NULL);
  raise(SIGSTOP);
  timer_delete(timer);
}

int main(int argc, char** argv) {
  words = argv + (argc > 0);
  if (lastin_open(&node) != LASTIN_OK || lastin_node_count(node) != NODES) return 2;
  self = lastin_node_index(node);
  for (uint32_t one = 0; one < NODES; ++one) children += one != self && parents[one] == self;
  const struct sockaddr_un address = address_of(self);
  port = socket(AF_UNIX, SOCK_DGRAM, 0);
  if (bind(port, (const struct sockaddr*)&address, sizeof address) != 0) return 2;
  lastin_op* work;
  check(lastin_define_op(node, "work", NULL, 0, &work));
  check(lastin_define_barrier(node, "step", parents, 1, 0, &barrier));
  check(lastin_start(node));

  const int ahead = given("split");
  lastin_event event = {0};
  for (int step = 0; step < STEPS; ++step) {
    const int odd = step == ODD_STEP;
    if (odd && given("slow-between")) usleep(DELAY_US);
    const int64_t began_ns = lastin_now_ns();
    usleep(odd && given("slow-op") ? DELAY_US : 3000);
    if (odd && given("hung-root") && self == ROOT) pause();
    if (odd && given("stop") && self == 3) stop();
    check(lastin_report_op(node, work, &event, 0, began_ns, lastin_now_ns(), &event));
    if (given("halos")) exchange(step, &event);
    check(lastin_arrive(barrier, step, &event, 0));
    count(step);
    if (step == 0 && given("stop-at-first") && self == 3) stop();
    read_until(&triggers, step + 1 - ahead);
    if (step >= ahead) lastin_merge(&event, &released[step - ahead]);
  }
  read_until(&triggers, STEPS);
  check(lastin_close(node, NULL));
  return 0;
}
