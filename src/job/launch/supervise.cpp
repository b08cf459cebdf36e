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
constexpr auto kEchoLimit = 1s;

class Supervisor {
 public:
  Supervisor(Children& children, const Supervision& hooks) : children_(children), hooks_(hooks) {}

  Termination run() {
    while (children_.alive() > 0 || awaits_descendants()) {
      std::array<pollfd, 2> watched{{{children_.signal_fd(), POLLIN}, {hooks_.wake_fd, POLLIN}}};
      const int usual_ms = hooks_.tick ? hooks_.tick_ms() : -1;
      poll(watched.data(), watched.size(), ending_.status != 0 ? kEndingTickMs : usual_ms);
      std::optional<pid_t> changed;
      while (const auto caught = children_.next_signal()) {
        if (caught->signal != SIGCHLD) {
          on_signal(*caught);
        } else if (!changed) {
          changed = caught->from;
        }
      }
      if (changed) reap(*changed);
      if (hooks_.tick) hooks_.tick();
      if (const auto failure = hooks_.failure(); failure && ending_.status == 0) fail(*failure);
      if (children_.are_nodes()) escalate();
    }
    return outcome();
  }

 private:
  [[nodiscard]] Termination outcome() const {
    if (!failed_status_) return {0, children_.are_nodes() ? ending_.how : ""};
    if (!first_failure_)
      return {children_.are_nodes() ? ending_.status : *failed_status_, ending_.how};
    // A child that was killed has said nothing, and others may have spoken since.
    const auto thrown = children_.thrown();
    const Termination blame = hooks_.blame(*first_failure_);
    const bool says_more =
        thrown && thrown->status == blame.status && !blame.how.starts_with(thrown->how);
    return says_more ? *thrown : blame;
  }

  // A wrapper script dies of the signal at once, while its program still saves its state.
  [[nodiscard]] bool awaits_descendants() const {
    return asked_to_end_ && Clock::now() < next_step_due_ && children_.any_descendant();
  }

  void on_signal(const Signals::Caught& caught) {
    const int signal = caught.signal;
    if (ends_a_run(signal)) return on_request_to_end(caught);
    children_.pass_on(caught);
    if (signal != SIGTSTP) return;
    Signals::stop_until_continued();
    children_.pass_on({SIGCONT});
  }

  // `timeout` signals its child and then its group, so one request can come twice. Any other pair
  // is for the user's launcher to judge: srun stops only at the second. Nodes would be killed by
  // it.
  [[nodiscard]] bool is_echo(const Signals::Caught& caught) const {
    if (caught.typed || caught.signal != request_.signal || caught.at >= request_.at + kEchoLimit) {
      return false;
    }
    return children_.are_nodes() ||
           (caught.from == request_.from && caught.group_has_it != request_.group_has_it);
  }

  void on_request_to_end(const Signals::Caught& caught) {
    const int signal = caught.signal;
    // A terminal that closes can say so several times.
    if (signal == SIGHUP && asked_to_end_ && children_.are_nodes()) return;
    if (is_echo(caught)) return;
    request_ = caught;
    if (ending_.status == 0) {
      ending_ = {kSignalledStatus + signal,
                 fmt::format("the run was stopped by signal {} ({})", signal, strsignal(signal))};
    }
    if (!asked_to_end_) {
      ask_to_end(caught, std::chrono::nanoseconds(hooks_.grace_ns));
    } else {
      children_.pass_on(caught);
      next_step_due_ = Clock::now();
    }
  }

  void reap(pid_t first) {
    for (Children::Exit& exit : children_.reap(first)) {
      exit.signalled_by_launcher = asked_to_end_;
      hooks_.exited(exit);
      if (exit.ending.status == 0) continue;
      failed_status_ = exit.ending.status;
      if (first_failure_ || asked_to_end_) continue;
      first_failure_ = exit;
      if (ending_.status == 0) fail(exit.ending);
    }
  }

  void fail(const Termination& ending) {
    ending_ = ending;
    next_step_due_ = Clock::now() + std::chrono::nanoseconds(hooks_.grace_ns);
  }

  void escalate() {
    if (ending_.status == 0) return;
    if (asked_to_end_) {
      if (Clock::now() >= next_step_due_) children_.signal_all({SIGKILL});
    } else if (Clock::now() >= next_step_due_ || !children_.any_running()) {
      ask_to_end({SIGTERM}, 3s);
    }
  }

  void ask_to_end(const Signals::Caught& caught, std::chrono::nanoseconds grace) {
    if (children_.are_nodes()) {
      children_.signal_all(caught);
      children_.signal_all({SIGCONT});
    } else {
      children_.pass_on(caught);
      children_.pass_on({SIGCONT});
    }
    asked_to_end_ = true;
    next_step_due_ = Clock::now() + grace;
  }

  Children& children_;
  const Supervision& hooks_;
  Termination ending_;
  std::optional<Children::Exit> first_failure_;  // Unless the launcher caused it.
  std::optional<int> failed_status_;             // That of the latest child whose was not 0.
  Signals::Caught request_{0};                   // The latest to end the run.
  bool asked_to_end_ = false;
  Clock::time_point next_step_due_;
};

}  // namespace

Termination supervise(Children& children, const Supervision& supervision) {
  return Supervisor(children, supervision).run();
}

}  // namespace lastin
