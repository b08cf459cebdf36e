// A node's runs that lost much time. They outlast the ring, so that it can say what it did at the
// time of a delay that a seldom barrier asks about.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "record/path_summary.h"

namespace lastin {

class LongRuns {
 public:
  // Of more than these, those with least excess for their age make way.
  static constexpr std::size_t kMostKept = 256;

  // Its excess is positive.
  void add(const Outlier& run);
  [[nodiscard]] std::span<const Outlier> all() const { return kept_; }
  // Whether a run may have made way that ended after that place on the path, with about that excess
  // or more.
  [[nodiscard]] bool may_lack(Nanos after_ns, Nanos least_excess_ns) const;

 private:
  // Choosing means reading them all, which is not for every slow op to do.
  static constexpr std::size_t kEvictedAtOnce = 32;

  std::vector<Outlier> kept_;
  std::array<Nanos, 64> evicted_until_ns_{};  // By the bit width of their excess.
};

}  // namespace lastin
