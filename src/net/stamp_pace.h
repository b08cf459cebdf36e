// When one end of a tree's edge asks for the kernel's transmit stamp.
//
// A bracket widens between stamps, and an arrival's error is the sum over the edges on its way up.
// On a crowded host each stamp lengthens every node's step, and most edges end at a leaf. So those
// get a third of the stamps, and the few others make up for it with twice as many
// (journal/crowded-hosts.md).
#pragma once

#include <algorithm>

#include "clock/time.h"

namespace lastin {

class StampPace {
 public:
  StampPace(Nanos period_ns, bool crowded, LocalTime now)
      : period_ns_(period_ns), crowded_(crowded), born_(now) {}

  // `at_leaf` if this is the node's only edge in any tree.
  [[nodiscard]] bool due(LocalTime now, bool at_leaf) const {
    const Nanos since_ns = now - stamped_;
    if (!crowded_) return since_ns >= period_ns_;
    // A young bracket knows little of its rate, and so widens faster.
    const Nanos longest_ns = std::clamp((now - born_) / 4, period_ns_, 3 * period_ns_);
    // An inner node need not know what its peer is, since it only keeps up with it.
    return since_ns >= (at_leaf || !peer_has_stamped_ ? longest_ns : period_ns_ / 2);
  }
  void on_stamp(LocalTime now) {
    stamped_ = now;
    peer_has_stamped_ = false;
  }
  void on_peers_stamp() { peer_has_stamped_ = true; }

 private:
  Nanos period_ns_;
  bool crowded_;
  bool peer_has_stamped_ = false;  // Since this end has.
  LocalTime born_;
  LocalTime stamped_{std::numeric_limits<Nanos>::min() / 2};
};

}  // namespace lastin
