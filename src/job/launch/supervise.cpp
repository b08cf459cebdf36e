#include "job/launch/supervise.h"

#include <fmt/format.h>
#include <poll.h>

#include <array>
#include <chrono>
#include <cstring>

namespace lastin {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kEndingTickMs = 50;

class Supervisor {
 public:
  Supervisor(Children& children, const Supervision& hooks) : children_(children), hooks_(hooks) {}

  Termination run() {
    while (children_.alive() > 0) {
      std::array<pollfd, 2> watched{{{children_.signals().fd(), POLLIN}, {hooks_.wake_fd, POLLIN}}};
      const int usual_ms = hooks_.tick ? hooks_.tick_ms : -1;
      poll(watched.data(), watched.size(), ending_.status != 0 ? kEndingTickMs : usual_ms);
      std::optional<pid_t> changed;
      while (const auto caught = children_.signals().next()) {
        if (caught->signal != SIGCHLD) {
          on_signal(caught->signal);
        } else if (!changed) {
          changed = caught->from;
        }
      }
      if (changed) reap(*changed);
      if (hooks_.tick) hooks_.tick();
      escalate();
    }
    if (!first_failure_) return ending_;
    // A child that was killed has said nothing, and others may have spoken since.
    const auto thrown = children_.thrown();
    const std::string blame = hooks_.blame(*first_failure_);
    if (thrown && thrown->status == ending_.status && !blame.starts_with(thrown->how))
      return *thrown;
    return {ending_.status, blame};
  }

 private:
  void on_signal(int signal) {
    if (signal == SIGUSR1 || signal == SIGUSR2) {
      children_.signal(signal);
    } else if (signal == SIGTSTP) {
      children_.signal(SIGTSTP);
      raise(SIGSTOP);
      children_.signal(SIGCONT);
    } else if (asked_to_end_) {
      children_.signal(SIGKILL);
    } else {
      if (ending_.status == 0) {
        ending_ = {kSignalledStatus + signal,
                   fmt::format("the run was stopped by signal {} ({})", signal, strsignal(signal))};
      }
      ask_to_end(signal, std::chrono::nanoseconds(hooks_.grace_ns));
    }
  }

  void reap(pid_t first) {
    for (Children::Exit& exit : children_.reap(first)) {
      exit.signalled_by_launcher = asked_to_end_;
      hooks_.exited(exit);
      if (ending_.status != 0 || exit.ending.status == 0) continue;
      first_failure_ = exit;
      ending_ = exit.ending;
      next_step_due_ = Clock::now() + std::chrono::nanoseconds(hooks_.grace_ns);
    }
  }

  void escalate() {
    if (ending_.status == 0) return;
    if (asked_to_end_) {
      if (Clock::now() >= next_step_due_) children_.signal(SIGKILL);
    } else if (Clock::now() >= next_step_due_ || !children_.any_running()) {
      ask_to_end(SIGTERM, 3s);
    }
  }

  void ask_to_end(int signal, std::chrono::nanoseconds grace) {
    children_.signal(signal);
    children_.signal(SIGCONT);
    asked_to_end_ = true;
    next_step_due_ = Clock::now() + grace;
  }

  Children& children_;
  const Supervision& hooks_;
  Termination ending_;
  std::optional<Children::Exit> first_failure_;
  bool asked_to_end_ = false;
  Clock::time_point next_step_due_;
};

}  // namespace

Termination supervise(Children& children, const Supervision& supervision) {
  return Supervisor(children, supervision).run();
}

}  // namespace lastin
