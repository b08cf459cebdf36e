/* Linked into a program, this makes some of its calls past the C library's functions for them. */
#include <poll.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kMaskBytes = 8 };

__attribute__((visibility("hidden"))) int poll(struct pollfd* files, nfds_t count, int limit_ms) {
  return syscall(SYS_ppoll, files, count, &(struct timespec){0, limit_ms * 1000000L}, NULL, 0);
}

__attribute__((visibility("hidden"))) int pthread_sigmask(int how, const sigset_t* signals,
                                                          sigset_t* before) {
  return syscall(SYS_rt_sigprocmask, how, signals, before, kMaskBytes);
}
