/* loses_time HOW PREFIX: loses at least 40 ms five times, and writes each loss as another rank's.
 */
#include <signal.h>
#include <string.h>
#include <sys/wait.h>

#include "losses.h"

enum { kLossUs = 41000, kNapUs = 20000 };

static void be_queued(void) {
  const cpu_set_t core = core_of(getpid());
  sched_setaffinity(0, sizeof core, &core);
  if (fork() == 0) {
    while (read_ns(CLOCK_THREAD_CPUTIME_ID) < 1000LL * kLossUs) continue;
    _exit(0);
  }
  while (waitpid(-1, NULL, WNOHANG) == 0) continue;
}

static void be_stopped_in_a_nap(void) {
  const pid_t child = fork();
  while (child == 0) {
    usleep(2 * (kNapUs + kLossUs));
    kill(getppid(), SIGCONT);
  }
  const long long began_ns = end_lap();
  usleep(kNapUs);
  while (now_ns() - began_ns < 1000LL * (kNapUs + kLossUs)) raise(SIGSTOP);
  end_lap_of(1000LL * kNapUs, 1000LL * kNapUs);
  if (child > 0) kill(child, SIGKILL);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  for (int round = 0; round < 5; ++round) {
    newly_queued_ns();
    end_lap();
    loss_count = 0;
    if (strcmp(argv[1], "asleep") == 0) usleep(2 * kLossUs);
    if (strcmp(argv[1], "stopped_in_a_nap") == 0) be_stopped_in_a_nap();
    if (strcmp(argv[1], "queued") == 0) be_queued();
    /* To a thread, stolen time is a jump of the wall clock alone. */
    if (strcmp(argv[1], "unseen") == 0) lap_start.wall_ns -= 1000LL * kLossUs;
    end_lap();
    write_losses(argv[2], round);
  }
  return 0;
}
