#include "job/launch/signal_witness.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "job/launch/children.h"
#include "os/small_file.h"

namespace lastin {
namespace {

constexpr std::chrono::milliseconds kSendersRound{200};
constexpr std::chrono::seconds kReportLife{1};
constexpr int kStartLimitMs = 3'000;
constexpr const char* kWitnessName = "signal-witness";

void take_witness_name() {
  prctl(PR_SET_NAME, kWitnessName);
  const std::size_t size = get_file("/proc/self/cmdline").size();
  if (size > 0) std::strncpy(program_invocation_name, kWitnessName, size - 1);  // It pads.
}

// The kernel then kills it even while it is stopped.
void die_with(int lifeline) {
  fcntl(lifeline, F_SETOWN, getpid());
  fcntl(lifeline, F_SETSIG, SIGKILL);
  fcntl(lifeline, F_SETFL, O_ASYNC);
  if (pollfd cut{lifeline, POLLIN, 0}; poll(&cut, 1, 0) != 0) _exit(0);
}

[[noreturn]] void bear_witness(int reports, int lifeline) {
  take_witness_name();
  dup2(reports, STDIN_FILENO);
  close_all_but({lifeline});
  sigset_t all;
  sigfillset(&all);
  // The first report, of no signal, says that it has started.
  for (Signals::Caught got{0}; write(STDIN_FILENO, &got, sizeof got) > 0;) {
    siginfo_t info{};
    while (sigwaitinfo(&all, &info) < 0 || info.si_signo == SIGWINCH) continue;
    got = {info.si_signo, info.si_pid};
  }
  _exit(0);
}

}  // namespace

SignalWitness::SignalWitness() {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "pipe");
  reports_ = Fd(ends[0]);
  far_end_ = Fd(ends[1]);
}

void SignalWitness::start(Group group, int lifeline) const {
  const pid_t parent = getpid();
  if (const pid_t child = fork(); child != 0) {
    if (child > 0 && group == Group::inherited) waitpid(child, nullptr, 0);
    return;
  }
  if (group == Group::inherited) {
    // With a parent in another group, its end would orphan a batch script's group anew. The kernel
    // then hangs that group up if any of its processes is stopped.
    if (fork() != 0) _exit(0);
    die_with(lifeline);
  } else {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) _exit(0);
    setpgid(0, 0);
  }
  bear_witness(far_end_.get(), lifeline);
}

void SignalWitness::await_start() {
  far_end_ = Fd();
  pollfd started{reports_.get(), POLLIN, 0};
  TEMP_FAILURE_RETRY(poll(&started, 1, kStartLimitMs));
}

bool SignalWitness::also_got(const Signals::Caught& caught) {
  const auto same = [&](const Signals::Caught& got) {
    return got.signal == caught.signal && got.from == caught.from;
  };
  // Signals that were two for the witness may have been one for the launcher.
  std::erase_if(unmatched_, [&](const auto& got) { return got.at + kReportLife < caught.at; });
  while (true) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(
        caught.at + kSendersRound - std::chrono::steady_clock::now());
    const bool waits = left.count() > 0 && std::ranges::none_of(unmatched_, same);
    pollfd watched{reports_.get(), POLLIN, 0};
    const int ready = poll(&watched, 1, waits ? static_cast<int>(left.count()) : 0);
    if (ready < 0 && errno == EINTR) continue;
    Signals::Caught got{};
    if (ready <= 0 || read(reports_.get(), &got, sizeof got) != sizeof got) break;
    unmatched_.push_back(got);
  }
  const auto found = std::ranges::find_if(unmatched_, same);
  if (found == unmatched_.end()) return false;
  unmatched_.erase(found);
  return true;
}

}  // namespace lastin
