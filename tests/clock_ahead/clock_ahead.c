// Puts the wall clock of the program that preloads it two minutes ahead.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int time_ahead(clockid_t clock, struct timespec* now) __asm__("clock_gettime");
int time_ahead(clockid_t clock, struct timespec* now) {
  const int result = (int)syscall(SYS_clock_gettime, clock, now);
  if (result == 0 && clock == CLOCK_REALTIME) now->tv_sec += 120;
  return result;
}
