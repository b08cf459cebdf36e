/* A pool of two workers with one queue, on one node. A step is eight runs of `tile`, and waits for
 * no `dump`. One dump is queued in each step, and in step 60 it keeps its worker for 800 ms. The
 * workers are numbered from FIRST. */
#include <lastin/lastin.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { STEPS = 120, TILES = 8 };

static lastin_node* node;
static lastin_barrier* barrier;
static lastin_op *tile, *dump;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER; /* Guards the rest. */
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static int step, taken, arrived;
static lastin_event trigger;

static void check(lastin_status status) {
  if (status == LASTIN_OK) return;
  fprintf(stderr, "%s\n", lastin_error());
  exit(1);
}

static void* work(void* number) {
  const uint32_t worker = (uint32_t)(uintptr_t)number;
  pthread_mutex_lock(&lock);
  while (step < STEPS) {
    if (taken == TILES + 1) {
      pthread_cond_wait(&changed, &lock);
      continue;
    }
    lastin_op* const op = taken++ == 0 ? dump : tile;
    const useconds_t us = op == tile ? 5000 : step == 60 ? 800000 : 500;
    lastin_event event = trigger;
    check(lastin_begin_op(node, op, worker));
    pthread_mutex_unlock(&lock);
    const int64_t began_ns = lastin_now_ns();
    usleep(us);
    check(lastin_report_op(node, op, &event, worker, began_ns, lastin_now_ns(), &event));
    pthread_mutex_lock(&lock);
    if (op == dump) continue;
    check(lastin_arrive(barrier, step, &event, 0));
    if (++arrived < TILES) continue;
    check(lastin_trigger(barrier, step++, NULL, &trigger));
    taken = arrived = 0;
    pthread_cond_broadcast(&changed);
  }
  pthread_mutex_unlock(&lock);
  return NULL;
}

int main(int argc, char** argv) {
  const uintptr_t first = argc > 1 ? (uintptr_t)atoi(argv[1]) : 0;
  const uint32_t parents[] = {0};
  check(lastin_open(&node));
  check(lastin_define_op(node, "tile", NULL, 0, &tile));
  check(lastin_define_op(node, "dump", NULL, 0, &dump));
  check(lastin_define_barrier(node, "step", parents, TILES, 0, &barrier));
  check(lastin_start(node));
  pthread_t threads[2];
  for (uintptr_t i = 0; i < 2; ++i) pthread_create(&threads[i], NULL, work, (void*)(first + i));
  for (int i = 0; i < 2; ++i) pthread_join(threads[i], NULL);
  check(lastin_close(node, NULL));
}
