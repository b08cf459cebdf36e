#include "store/collector/warden.h"

#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>

#include "os/fd.h"
#include "os/process_title.h"

namespace lastin {
namespace {

// A batch system that kills the job reaches its other processes meanwhile.
constexpr std::chrono::milliseconds kLeastRestartPause{100};
// The pause doubles for as long as each successor dies young.
constexpr std::chrono::milliseconds kLongestRestartPause{800};
constexpr std::chrono::milliseconds kYoungCollector{1'000};
// Each has crashed, or has told the job's standard error why, and the next would do the same.
constexpr int kMostFailedStarts = 3;

// As opposed to one that was killed from outside.
bool has_ended_itself(int status) {
  constexpr std::array kFaults{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP, SIGSYS};
  return WIFEXITED(status) || std::ranges::count(kFaults, WTERMSIG(status)) > 0;
}

bool job_ends_within(std::chrono::milliseconds limit) {
  pollfd lifeline{STDIN_FILENO, POLLIN, 0};
  return poll(&lifeline, 1, static_cast<int>(limit.count())) > 0;
}

// The caller's process exits once all copies of the result have been closed.
Fd leave_callers_family() {
  std::array<int, 2> ends{};
  checked(pipe(ends.data()), "pipe");
  const Fd awaited(ends[0]);
  Fd starting(ends[1]);
  if (checked(fork(), "fork") == 0) {
    setsid();  // Launchers end a rank's whole process group.
    return starting;
  }
  starting = {};
  char never = 0;
  _exit(read(awaited.get(), &never, 1) == 0 ? 0 : 1);
}

}  // namespace

void fork_under_warden() {
  const ProcessTitle collectors = ProcessTitle::current();
  Fd starting = leave_callers_family();
  collectors.replaced_by(kWardenProcessName).show();

  std::chrono::milliseconds pause{};
  for (int failed_starts = 0; failed_starts < kMostFailedStarts;) {
    const auto born = std::chrono::steady_clock::now();
    const pid_t child = fork();
    // With no room for another process, a collector is of more use than its warden.
    if (child == 0 || (child < 0 && starting)) return collectors.show();
    starting = {};

    int status = 0;
    const bool ended = child > 0 && waitpid(child, &status, 0) == child && has_ended_itself(status);
    const bool young = std::chrono::steady_clock::now() - born < kYoungCollector;
    failed_starts = ended && young ? failed_starts + 1 : 0;
    pause = young ? std::clamp(2 * pause, kLeastRestartPause, kLongestRestartPause)
                  : kLeastRestartPause;
    if ((ended && status == 0) || job_ends_within(pause)) break;
  }
  _exit(0);
}

}  // namespace lastin
