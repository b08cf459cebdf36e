/* stalls stop|hog|none WORK_US STALL_US STALLS
 *
 * A balanced program. Each rank in turn has a child stop it,
 * or compete for its core, 0.3 ms after a step has begun. In a step of over 1 ms, every other
 * stall finds the rank waiting in the sum, since it has skipped its work. */
#include <limits.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "own_clock.h"

enum { kApartNs = 20 * kMilli, kBiteNs = 50 * kMicro };

static void disturb(const char* how, long long length_ns, int orders) {
  for (char order; read(orders, &order, 1) == 1;) {
    usleep(300);
    if (strcmp(how, "hog") == 0) {
      for (long long spun_ns = 0; spun_ns < length_ns; spun_ns += kBiteNs) {
        spin(kBiteNs);
        *injected_ns += kBiteNs;
      }
    } else {
      kill(getppid(), SIGSTOP);
      usleep((useconds_t)(length_ns / kMicro));
      kill(getppid(), SIGCONT);
    }
  }
  _exit(0);
}

int main(int argc, char** argv) {
  int orders[2];
  if (argc < 5 || pipe(orders) != 0) return 2;
  const long long work_ns = atoll(argv[2]) * kMicro;
  injected_ns =
      mmap(NULL, sizeof *injected_ns, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (injected_ns == MAP_FAILED) return 1;
  const pid_t child = fork();
  if (child == 0) close(orders[1]), disturb(argv[1], atoll(argv[3]) * kMicro, orders[0]);
  begin_steps();
  if (strcmp(argv[1], "none") == 0) notable_loss_ns = kGapNs / 2;
  shortest_op_ns = LLONG_MAX;
  sched_setaffinity(child, sizeof own_core, &own_core);
  const long long apart = kApartNs / work_ns;
  for (long long step = -4 * apart; step < atoi(argv[4]) * apart; ++step) {
    const long long turn = step / apart;
    const int hit =
        step >= 0 && step % apart == 0 && turn % size == world_rank && strcmp(argv[1], "none") != 0;
    if (hit && write(orders[1], "", 1) != 1) return 1;
    spin(hit && work_ns > kMilli && turn / size % 2 == 0 ? 0 : work_ns);
    end_step(NULL, -1);
  }
  fflush(stdout);
  return MPI_Finalize();
}
