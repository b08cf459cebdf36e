/* Three single-threaded nodes meet at a barrier whose root is node 0. The arguments are words that
 * each make one thing happen in step 40:
 *
 *   slow-op        Node 2's op is slow, and then it reads a message from node 1.
 *   slow-message   That message is slow.
 *   brief-stop     Node 2 is stopped for 8 ms as that message comes. In the end each node prints
 *                  its index and when it went on, if it is node 2, or else when it had arrived.
 *   late-send      Node 1 is late in sending it.
 *   acquainted     Node 1 has sent node 2 another message before, in step 20.
 *   late-arrival   The root arrives long after its op has ended.
 *   dispute        The nodes define a second barrier, and disagree on it.
 *   cancel         A thread of node 1 is cancelled while it defines a second barrier.
 *   give-up        Node 1 ends the profiling, and the program goes on.
 *   crash          Node 2 dies when its work is over.
 *
 * Each node prints its first LASTIN_INVALID and its first LASTIN_FAILED. */
#define _GNU_SOURCE
#include <inttypes.h>
#include <lastin/lastin.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum { NODES = 3, STEPS = 60, ODD_STEP = 40, DELAY_US = 400000 };
enum lane { TREE, MAIL, LANES };

static const uint32_t parents[NODES] = {0};
static char** words;
static lastin_node* node;
static lastin_barrier* barrier;
static lastin_op *work, *use;
static uint64_t run_id;
static uint32_t self;
static int ports[LANES];
static int step;
static pthread_t courier;
static int64_t witnessed_ns;

static int given(const char* word) {
  for (char** one = words; *one != NULL; ++one) {
    if (strcmp(*one, word) == 0) return 1;
  }
  return 0;
}

static int due(const char* word) { return step == ODD_STEP && given(word); }

static void witness(void) {
  if (step == ODD_STEP && witnessed_ns == 0) witnessed_ns = lastin_now_ns();
}

static void check(lastin_status status) {
  static int seen[LASTIN_FAILED + 1];
  if (status == LASTIN_OK || seen[status]++ > 0) return;
  printf("node %" PRIu32 " %s: %s\n", self, status == LASTIN_INVALID ? "invalid" : "failed",
         lastin_error());
  fflush(stdout);
}

static struct sockaddr_un address_of(uint32_t to, enum lane lane) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  snprintf(address.sun_path + 1, sizeof address.sun_path - 1, "star-%" PRIx64 "-%" PRIu32 "-%d",
           run_id, to, lane);
  return address;
}

static void post(uint32_t to, enum lane lane, const lastin_record* record) {
  const struct sockaddr_un address = address_of(to, lane);
  if (record->size == 0 && given("dispute")) puts("a record is empty");
  sendto(ports[lane], record, sizeof *record, 0, (const struct sockaddr*)&address, sizeof address);
}

static lastin_record take(enum lane lane) {
  lastin_record record;
  if (recv(ports[lane], &record, sizeof record, 0) < 0) abort();
  return record;
}

static void run(lastin_op* op, useconds_t us, lastin_event* event) {
  const int64_t began_ns = lastin_now_ns();
  usleep(us);
  check(lastin_report_op(node, op, event, 0, began_ns, lastin_now_ns(), event));
}

static void stop_as_mail_comes(void) {
  struct pollfd mail = {.fd = ports[MAIL], .events = POLLIN};
  struct sigevent go_on = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGCONT};
  const struct itimerspec often = {{0, 8000000}, {0, 8000000}};
  timer_t timer;
  if (poll(&mail, 1, -1) < 0 || timer_create(CLOCK_MONOTONIC, &go_on, &timer) != 0) abort();
  timer_settime(timer, 0, &often, NULL);
  raise(SIGSTOP);
  witness();
  timer_delete(timer);
}

/* On a thread of its own, or the sender would be as late at the barrier as its message. */
static void* post_slowly(void* record) {
  usleep(DELAY_US);
  post(2, MAIL, record);
  return NULL;
}

static void exchange(lastin_event* event) {
  static lastin_record record;
  if (self == 1) {
    if (due("late-send")) usleep(DELAY_US);
    check(lastin_send(node, event, &record));
    if (!due("slow-message")) {
      post(2, MAIL, &record);
    } else if (pthread_create(&courier, NULL, post_slowly, &record) != 0) {
      abort();
    }
  } else if (self == 2) {
    lastin_event came;
    if (due("brief-stop")) stop_as_mail_comes();
    record = take(MAIL);
    const int64_t received_ns = given("slow-op") ? LASTIN_TIME_UNKNOWN : lastin_now_ns();
    check(lastin_receive(node, record.bytes, record.size, received_ns, &came));
    lastin_merge(event, &came);
  }
}

static void meet(lastin_event* event) {
  lastin_record record = {0};
  if (self != 0) {
    if (due("late-arrival")) take(TREE); /* So that it surely arrives after the root's op. */
    check(lastin_arrive(barrier, step, event, 0));
    check(lastin_pass_up(barrier, step, &record));
    post(0, TREE, &record);
    witness();
    record = take(TREE);
    check(lastin_pass_down(barrier, record.bytes, record.size, lastin_now_ns(), NULL, event));
    return;
  }
  for (uint32_t child = 1; child < NODES && due("late-arrival"); ++child) {
    post(child, TREE, &record);
  }
  if (!due("late-arrival")) check(lastin_arrive(barrier, step, event, 0));
  witness();
  for (uint32_t child = 1; child < NODES; ++child) {
    record = take(TREE);
    check(lastin_combine(barrier, record.bytes, record.size, LASTIN_TIME_UNKNOWN));
  }
  if (due("late-arrival")) {
    usleep(DELAY_US);
    check(lastin_arrive(barrier, step, event, 0));
  }
  check(lastin_trigger(barrier, step, &record, event));
  for (uint32_t child = 1; child < NODES; ++child) post(child, TREE, &record);
}

static void define_second(uint64_t first_generation) {
  lastin_barrier* second;
  check(lastin_define_barrier(node, "second", parents, 1, first_generation, &second));
}

static void* define_while_cancelled(void* unused) {
  pthread_cancel(pthread_self());
  define_second(0);
  pthread_testcancel();
  return unused;
}

int main(int argc, char** argv) {
  words = argv + (argc > 0);
  if (lastin_open(&node) != LASTIN_OK || lastin_node_count(node) != NODES) return 2;
  self = lastin_node_index(node);
  run_id = lastin_run_id(node);
  check(lastin_define_barrier(node, "step", parents, 1, 0, &barrier));
  check(lastin_define_op(node, "work", NULL, 0, &work));
  check(lastin_define_op(node, "use", NULL, 0, &use));
  for (enum lane lane = TREE; lane < LANES; ++lane) {
    const struct sockaddr_un address = address_of(self, lane);
    ports[lane] = socket(AF_UNIX, SOCK_DGRAM, 0);
    if (bind(ports[lane], (const struct sockaddr*)&address, sizeof address) != 0) return 2;
  }
  check(lastin_start(node));

  lastin_event event = {0};
  for (step = 0; step < STEPS; ++step) {
    if (due("dispute")) define_second(self == 1);
    if (due("cancel") && self == 1) {
      pthread_t thread;
      if (pthread_create(&thread, NULL, define_while_cancelled, NULL) != 0) return 2;
      pthread_join(thread, NULL);
    }
    if (due("give-up") && self == 1) {
      lastin_close(node, "enough was recorded");
      node = NULL;
      barrier = NULL;
    }
    run(work, due("slow-op") && self == 2 ? DELAY_US : 2000, &event);
    if (step == ODD_STEP || (step == ODD_STEP / 2 && given("acquainted"))) exchange(&event);
    if (self == 2) run(use, 1000, &event);
    meet(&event);
    if (due("slow-message") && self == 1) pthread_join(courier, NULL);
  }
  check(lastin_close(node, NULL));
  if (given("brief-stop")) printf("%" PRIu32 " %" PRId64 "\n", self, witnessed_ns);
  if (given("crash") && self == 2) raise(SIGKILL);
  return 0;
}
