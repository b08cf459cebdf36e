// Paces work that looks at every communicator which waits. A backlog makes such a sweep long, and
// it must leave the agent time to work that backlog off.
#pragma once

#include <algorithm>

#include "clock/time.h"

namespace lastin::agent {

class SweepPace {
 public:
  [[nodiscard]] bool is_due(LocalTime now) const { return now >= due_; }
  void on_swept(LocalTime began, LocalTime ended, std::size_t communicators) {
    const Nanos longest_ns = static_cast<Nanos>(communicators) * kLongestForOneNs;
    due_ = began + kPeriodInSweeps * std::min(ended - began, longest_ns);
  }

 private:
  static constexpr Nanos kPeriodInSweeps = 10;
  static constexpr Nanos kLongestForOneNs = 100 * kMicro;  // Or else the agent was held up.

  LocalTime due_;
};

}  // namespace lastin::agent
