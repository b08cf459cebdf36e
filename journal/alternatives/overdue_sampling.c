// Ways to reach a thread that is overdue, for journal/overdue-ops.md. A thread computes and naps by
// turns for two seconds, while it is reached about every 4 ms.
//
//   cc -O2 -pthread overdue_sampling.c && ./a.out none|kill|cpu_timer|polling
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static pthread_t first;
static const char* way;
static volatile int signals;

static double now_s(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

static void count(int signal) { signals += signal == SIGURG; }

static void* watch(void* unused) {
  clockid_t clock;
  timer_t timer;
  pthread_getcpuclockid(first, &clock);
  struct sigevent event = {.sigev_signo = SIGURG, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = getpid();
  timer_create(clock, &event, &timer);
  while (strcmp(way, "none") != 0) {
    usleep(4000);
    if (strcmp(way, "kill") == 0) pthread_kill(first, SIGURG);
    if (strcmp(way, "cpu_timer") == 0)
      timer_settime(timer, 0, &(struct itimerspec){{0}, {0, 1}}, 0);
  }
  return unused;
}

int main(int argc, char** argv) {
  way = argv[argc - 1];
  first = pthread_self();
  signal(SIGURG, count);
  pthread_t watcher;
  pthread_create(&watcher, NULL, watch, NULL);
  int naps = 0;
  int cut_short = 0;
  for (const double until_s = now_s() + 2; now_s() < until_s; ++naps) {
    for (const double nap_s = now_s() + 50e-6; now_s() < nap_s;) continue;
    cut_short += nanosleep(&(struct timespec){0, 1000}, NULL) != 0;
  }
  // What the watcher takes from a thread that only computes, if the two share a core.
  double lost_s = 0;
  for (double last_s = now_s(), until_s = last_s + 2, time_s; last_s < until_s; last_s = time_s) {
    time_s = now_s();
    if (time_s - last_s > 1e-6 && time_s - last_s < 200e-6) lost_s += time_s - last_s;
  }
  printf("%s: %d signals, %d of %d naps cut short, %.2f%% lost\n", way, signals, cut_short, naps,
         50 * lost_s);
}
