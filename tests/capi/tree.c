/* Four single-threaded nodes read messages only when they need them. They meet at a barrier whose
 * root is node 1, with node 3 below node 2. In step 40 all lose time before their op. */
#define _GNU_SOURCE
#include <inttypes.h>
#include <lastin/lastin.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

enum { NODES = 4, ROOT = 1, STEPS = 100, ODD_STEP = 40, DELAY_US = 1000000 };
enum kind { UP, DOWN };

struct message {
  enum kind kind;
  int step;
  lastin_record record;
};

static const uint32_t parents[NODES] = {1, 1, 1, 2};
static lastin_node* node;
static lastin_barrier* barrier;
static uint32_t self;
static int port, children, triggers, counted[STEPS];
static lastin_event released[STEPS];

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
    if (to != self && self == parents[to]) post(to, down);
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
    if (recv(port, &in, sizeof in, 0) < 0) abort();
    const lastin_record* record = &in.record;
    if (in.kind == UP) {
      check(lastin_combine(barrier, record->bytes, record->size, LASTIN_TIME_UNKNOWN));
      count(in.step);
    } else {
      check(lastin_pass_down(barrier, record->bytes, record->size, LASTIN_TIME_UNKNOWN,
                             &down.record, &released[triggers]));
      release(&down);
    }
  }
}

int main(void) {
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

  lastin_event event = {0};
  for (int step = 0; step < STEPS; ++step) {
    if (step == ODD_STEP) usleep(DELAY_US);
    const int64_t began_ns = lastin_now_ns();
    usleep(3000);
    check(lastin_report_op(node, work, &event, 0, began_ns, lastin_now_ns(), &event));
    check(lastin_arrive(barrier, step, &event, 0));
    count(step);
    read_until(&triggers, step + 1);
    lastin_merge(&event, &released[step]);
  }
  check(lastin_close(node, NULL));
  return 0;
}
