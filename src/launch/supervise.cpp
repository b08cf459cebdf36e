#include "launch/supervise.h"

#include <fmt/format.h>
#include <poll.h>

#include <array>
#include <chrono>
#include <cstring>

namespace lastin {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kTickMs = 50;

class Supervisor {
 public:
  Supervisor(Children& children, const Supervision& hooks) : children_(children), hooks_(hooks) {}

  Termination run() {
    while (children_.alive() > 0) {
      std::array<pollfd, 2> watched{{{children_.signals().fd(), POLLIN}, {hooks_.wake_fd, POLLIN}}};
      poll(watched.data(), watched.size(), kTickMs);
      std::optional<pid_t> changed;
      while (const auto caught = children_.signals().next()) {
        if (caught->signal != SIGCHLD) {
          on_signal(caught->signal);
        } else if (!changed) {
          changed = caught->from;
        }
      }
      if (changed) reap(*changed);
      hooks_.tick();
      escalate();
    }
    return ending_;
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
        ending_ = {128 + signal,
                   fmt::format("the run was stopped by signal {} ({})", signal, strsignal(signal))};
      }
      ask_to_end(signal, std::chrono::nanoseconds(hooks_.grace_ns));
    }
  }

  void reap(pid_t first) {
    for (const Children::Exit& exit : children_.reap(first)) {
      hooks_.exited(exit);
      if (ending_.status != 0 || exit.ending.status == 0) continue;
      ending_ = {exit.ending.status, hooks_.blame(exit)};
      // A child that was killed has said nothing, and others may have spoken since.
      if (const auto thrown = children_.thrown(); thrown && thrown->status == ending_.status) {
        ending_ = *thrown;
      }
      patience_ = Clock::now() + std::chrono::nanoseconds(hooks_.grace_ns);
    }
  }

  void escalate() {
    if (ending_.status == 0) return;
    if (asked_to_end_) {
      if (Clock::now() >= patience_) children_.signal(SIGKILL);
    } else if (Clock::now() >= patience_ || !children_.any_running()) {
      ask_to_end(SIGTERM, 3s);
    }
  }

  void ask_to_end(int signal, std::chrono::nanoseconds patience) {
    children_.signal(signal);
    children_.signal(SIGCONT);
    asked_to_end_ = true;
    patience_ = Clock::now() + patience;
  }

  Children& children_;
  const Supervision& hooks_;
  Termination ending_;
  bool asked_to_end_ = false;
  Clock::time_point patience_;
};

}  // namespace

Termination supervise(Children& children, const Supervision& supervision) {
  return Supervisor(children, supervision).run();
}

}  // namespace lastin
