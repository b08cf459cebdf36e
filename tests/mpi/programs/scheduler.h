/* What the witnesses ask of the kernel's scheduler. */
#pragma once

#include <fcntl.h>
#include <sched.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

static inline long long read_ns(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static inline int open_schedstat(void) { return open("/proc/thread-self/schedstat", O_RDONLY); }

/* For how long the thread that opened the file has waited in a run queue. */
static inline long long read_queued_ns(int file) {
  char text[64] = "";
  char* after_run_time = text;
  if (pread(file, text, sizeof text - 1, 0) > 0) strtoll(text, &after_run_time, 10);
  return strtoll(after_run_time, NULL, 10);
}

/* How often this thread has slept or been stopped. */
static inline long long read_sleeps(void) {
  struct rusage usage;
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

/* One of the cores that this thread may use, and another for each rank while they last. */
static inline cpu_set_t core_of(int own_rank) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  int core = -1;
  for (int left = own_rank % CPU_COUNT(&cores); left >= 0;) left -= CPU_ISSET(++core, &cores);
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  return cores;
}
