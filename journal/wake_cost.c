/* The CPU time that this machine takes for a bare sleep, and for a bare datagram over loopback that
 * wakes its reader, with all cores busy with nothing else. See where-the-time-goes.md. */
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kProcesses = 1024, kTurns = 1000 };

static double children_us(void) {
  while (wait(NULL) > 0) continue;
  struct rusage usage;
  getrusage(RUSAGE_CHILDREN, &usage);
  return 1e6 * (double)(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         (double)(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

static int bound(struct sockaddr_in* address) {
  const int port = socket(AF_INET, SOCK_DGRAM, 0);
  socklen_t size = sizeof *address;
  *address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  if (bind(port, (void*)address, size) || getsockname(port, (void*)address, &size)) abort();
  return port;
}

int main(void) {
  for (int process = 0; process < kProcesses; ++process) {
    if (fork()) continue;
    for (int turn = 0; turn < kTurns; ++turn) usleep(1000);
    return 0;
  }
  const double sleeps_us = children_us();
  for (int pair = 0; pair < kProcesses / 2; ++pair) {
    struct sockaddr_in at[2];
    const int ports[2] = {bound(&at[0]), bound(&at[1])};
    for (int side = 0; side < 2; ++side)
      if (connect(ports[side], (void*)&at[!side], sizeof *at)) abort();
    for (int side = 0; side < 2; ++side) {
      if (fork()) continue;
      char bytes[64] = {0};
      for (int turn = 0; turn < 2 * kTurns; ++turn)
        if ((turn % 2 == side ? write(ports[side], bytes, sizeof bytes)
                              : read(ports[side], bytes, sizeof bytes)) < 0)
          abort();
      return 0;
    }
    close(ports[0]);
    close(ports[1]);
  }
  printf("Sleep %.1f us, datagram %.1f us\n", sleeps_us / kProcesses / kTurns,
         (children_us() - sleeps_us) / kProcesses / kTurns);
  return 0;
}
