// The times at which a node kept one peer from sending: it had much of the peer's window, and did
// not acknowledge it. A message that was on its way meanwhile was slow because of its receiver.
#pragma once

#include <algorithm>
#include <vector>

#include "clock/time.h"

namespace lastin {

class Holdups {
 public:
  // In order of time.
  void add(Interval holdup) {
    if (!kept_.empty()) holdup.earliest = std::max(holdup.earliest, kept_.back().latest);
    if (holdup.latest - holdup.earliest < kLeastNs) return;
    if (kept_.size() == kKept) {
      // A long one matters for as long as what piled up behind it takes to come.
      kept_.erase(std::ranges::min_element(kept_, {}, [&](const Interval& old) {
        return static_cast<double>(old.latest - old.earliest) /
               static_cast<double>(holdup.latest - old.latest);
      }));
    }
    kept_.push_back(holdup);
  }

  // How much of the `length_ns` before `end` they took.
  [[nodiscard]] Nanos within_ns(Nanos length_ns, LocalTime end) const {
    Nanos sum_ns = 0;
    for (const auto& [from, to] : kept_) {
      sum_ns += std::max<Nanos>(std::min(end - from, length_ns) - std::max<Nanos>(end - to, 0), 0);
    }
    return sum_ns;
  }

 private:
  static constexpr Nanos kLeastNs = 200 * kMicro;
  static constexpr std::size_t kKept = 8;

  std::vector<Interval> kept_;  // Oldest first.
};

}  // namespace lastin
