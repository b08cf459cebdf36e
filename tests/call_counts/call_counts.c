// Counts the calls of each forked child of the program that preloads it, in a file that is named
// after the child's id in the working folder. tests/e2e/test_runtime_cost.py reads those.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum Count { kSleeps, kAllocations, kDatagrams, kBytes, kOtherCalls, kCounts };

static atomic_long* counts;  // NOLINT(*-non-const-global-variables)

static void add(enum Count count, long more) {
  if (counts != NULL) counts[count] += more;
}

static void start_counting(void) {
  char name[32];
  snprintf(name, sizeof name, "%d.counts", getpid());
  const int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0600);
  const size_t bytes = kCounts * sizeof *counts;
  counts = ftruncate(file, (off_t)bytes) == 0
               ? mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)
               : NULL;
  close(file);
}

__attribute__((constructor)) static void watch_forks(void) {
  pthread_atfork(NULL, NULL, start_counting);
}

void* libc_malloc(size_t bytes) __asm__("__libc_malloc");
void* counted_malloc(size_t bytes) __asm__("malloc");
void* counted_malloc(size_t bytes) {
  add(kAllocations, 1);
  return libc_malloc(bytes);
}

// Every argument of these is passed in one register.
#define COUNTED(name, number, counting)                                               \
  long counted_##name(long a, long b, long c, long d, long e, long f) __asm__(#name); \
  long counted_##name(long a, long b, long c, long d, long e, long f) {               \
    counting;                                                                         \
    return syscall(number, a, b, c, d, e, f);                                         \
  }

COUNTED(clock_nanosleep, SYS_clock_nanosleep, add(kSleeps, 1))
COUNTED(sendto, SYS_sendto, add(kDatagrams, 1); add(kBytes, c))
COUNTED(recvmmsg, SYS_recvmmsg, add(kOtherCalls, 1))
COUNTED(setsockopt, SYS_setsockopt, add(kOtherCalls, 1))
COUNTED(timerfd_settime, SYS_timerfd_settime, add(kOtherCalls, 1))
COUNTED(epoll_ctl, SYS_epoll_ctl, add(kOtherCalls, 1))
COUNTED(epoll_wait, SYS_epoll_pwait, add(kOtherCalls, 1); e = 0)
