// When a ring's samples were taken. Each long run on a path looks for its own, and each sample lies
// in a page of its own, so reading all their headers would cost more than the rest of the walk.
#pragma once

#include <algorithm>
#include <array>

#include "timeline/samples.h"

namespace lastin::agent {

class SampleTimes {
 public:
  // As SampleRing::each(), for those that were taken strictly between two times. The ring must be
  // the same in each call.
  void each_between(const timeline::SampleRing& ring, std::uint64_t from_ticks,
                    std::uint64_t to_ticks, auto visit) {
    const std::uint64_t end = ring.head();
    for (std::uint64_t position = end - std::min(end, kSize); position < end; ++position) {
      Known& known = known_[position % kSize];
      if (known.next_position != position + 1) {
        if (!ring.holds(position)) continue;
        known = {position + 1, ring.at(position).header.ticks};
      }
      if (known.ticks > from_ticks && known.ticks < to_ticks && ring.holds(position))
        visit(position, ring.at(position));
    }
  }

 private:
  static constexpr std::uint64_t kSize = timeline::SampleRing::kSize;
  struct Known {
    std::uint64_t next_position = 0;
    std::uint64_t ticks = 0;
  };

  std::array<Known, kSize> known_{};
};

}  // namespace lastin::agent
