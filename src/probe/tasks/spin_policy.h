// How long a node that has nothing to do polls before it sleeps. Waking it costs its sender tens of
// microseconds, but polling takes a core that another node may need.
#pragma once

#include <algorithm>
#include <utility>

#include "clock/time.h"

namespace lastin {

// On this host, rounded up.
std::size_t workers_per_core(std::size_t nodes_on_host, std::size_t workers);

class SpinPolicy {
 public:
  // With more, a round of turns takes as long as a stranger's time slice, and as a wake-up.
  static constexpr std::size_t kMostTakingTurns = 16;

  explicit SpinPolicy(std::size_t workers_per_core)
      : workers_per_core_(static_cast<Nanos>(workers_per_core)) {}

  // Each worker has a core to itself.
  [[nodiscard]] bool own_cores() const { return workers_per_core_ <= 1; }
  [[nodiscard]] bool brisk() const { return long_work_ == 0; }
  // An op, or the program between two waits, ran for that time.
  void worked(LocalTime from, LocalTime until) {
    long_work_ =
        until - from > kShortWorkNs ? std::min(long_work_ + 4, 16) : std::max(long_work_ - 1, 0);
    active_ = until;
  }
  void heard_work(LocalTime now) { active_ = now; }
  // How long the other nodes on its core may keep a poll waiting.
  [[nodiscard]] Nanos longest_turn_ns() const {
    return kMilli + (workers_per_core_ - 1) * 200 * kMicro;
  }
  // A poll lost its core for longer. If that keeps happening, something else wants the
  // core, and only a sleeper gets it back as soon as its message comes.
  void displaced(LocalTime now) {
    if (now - std::exchange(displaced_, now) < 20 * kMilli) rest_until_ = now + 200 * kMilli;
  }

  // Nodes that share cores poll, taking turns, only while they do little else than pass messages.
  [[nodiscard]] LocalTime poll_until() const {
    if (active_ < rest_until_) return active_;
    if (own_cores()) return active_ + 100 * kMilli;
    return active_ + (brisk() && workers_per_core_ <= Nanos{kMostTakingTurns} ? 10 * kMilli : 0);
  }
  [[nodiscard]] int polls_per_yield() const { return own_cores() ? 16 : 1; }

 private:
  static constexpr Nanos kShortWorkNs = 100 * kMicro;

  Nanos workers_per_core_;
  int long_work_ = 16;  // Zero once nearly all recent work has been short.
  LocalTime active_;
  LocalTime displaced_;
  LocalTime rest_until_;
};

}  // namespace lastin
