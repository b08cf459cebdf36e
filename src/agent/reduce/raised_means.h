// A rank holds each run against its op's mean, to tell a delay from routine. One long stop, or many
// delays, raise that mean for long after, and lesser delays then pass for routine. This knows the
// ops of one lane for which that is so.
#pragma once

#include <span>

#include "agent/timelines/ranks.h"

namespace lastin::agent {

class RaisedMeans {
 public:
  // `notable` are the lane's stretches since the last call.
  void update(Rank& rank, const LaneHistory& lane, std::span<const Stretch> notable);
  [[nodiscard]] bool empty() const { return ops_.empty(); }
  [[nodiscard]] bool contains(timeline::OpIndex op) const {
    return std::ranges::binary_search(ops_, op);
  }

 private:
  std::vector<timeline::OpIndex> ops_;  // Ascending.
  bool has_looked_ = false;
};

}  // namespace lastin::agent
