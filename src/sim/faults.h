// What the conditions do to one node: when it stands still, and what becomes of its datagrams.
#pragma once

#include <optional>
#include <vector>

#include "sim/conditions.h"
#include "sim/random.h"

namespace lastin::sim {

// Its draws depend only on the seed, the node and the calls made on this object.
class Faults {
 public:
  // `conditions` must outlive this.
  Faults(const Conditions& conditions, NodeId self);

  // The first moment from `time` on at which the process runs.
  [[nodiscard]] SimTime running_at(SimTime time) const;
  // The same for handing over a datagram.
  [[nodiscard]] SimTime sending_at(SimTime time) const;
  [[nodiscard]] SimTime death() const { return death_; }
  [[nodiscard]] bool cut_off(NodeId peer, SimTime time) const;

  // When a datagram that is handed over at `time` gets its transmit stamp.
  SimTime departure(SimTime time) { return time + random_.up_to(links_.send_ns); }
  // How many copies of it reach the other kernel: none, one or two.
  int copies(NodeId to, SimTime departure);
  SimTime arrival(NodeId to, SimTime departure);

 private:
  [[nodiscard]] SimTime end_of_pause(SimTime time) const;

  const LinkConditions& links_;
  const RandomPauses& pauses_;
  std::vector<Fault> faults_;  // Only this node's.
  SimTime death_ = SimTime::never();
  Random random_;
  Random link_random_;
  Random pause_random_;
};

}  // namespace lastin::sim
