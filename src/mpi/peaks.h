// What a chain ends with when its path is longer than the rings.
//
// The runtime carries such a summary on its messages, which is not possible here. So each rank
// keeps the peaks of its own timeline. After a wait that stands out, a scout follows the links
// back to what was waited for, and brings that home as a peak too.
#pragma once

#include <vector>

#include "chain/ring.h"
#include "mpi/lead.h"

namespace lastin::mpi {

class Peaks {
 public:
  Peaks(Ring& ring, Post& post) : ring_(ring), post_(post) {}

  void add(const Peak& peak);
  void add(const RingEntry& entry, NodeId node) {
    if (entry.unusual) add(peak_of(entry, node));
  }
  // This rank waited for another until `at_ns`, since the run's start.
  void waited(OpRef from, Nanos length_ns, Nanos at_ns);
  // Gives a trail the highest peaks between `since_ns` and its end.
  void summarise(Nanos since_ns, Trail& trail) const;

  void on_scout(ByteReader& in);
  void on_peak(ByteReader& in) { add(decode(in)); }
  // Lets scouts go on that met a pending link.
  void resume();
  [[nodiscard]] bool idle() const { return parked_.empty(); }

 private:
  struct Scout {
    NodeId home{};
    OpId next{};
    Nanos least_excess_ns = 0;
    std::uint64_t links_left = 0;
  };
  static Peak peak_of(const RingEntry& entry, NodeId node);
  static Peak decode(ByteReader& in);
  void send(NodeId to, const Scout& scout);
  void follow(Scout scout);

  Ring& ring_;
  Post& post_;
  std::vector<Peak> stairs_;  // Oldest and highest first, as in a Trail.
  std::vector<Scout> parked_;
  Nanos longest_wait_ns_ = 0;  // Of late.
  Nanos longest_wait_at_ns_ = 0;
};

}  // namespace lastin::mpi
