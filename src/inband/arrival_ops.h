// Finds out which ops some arrivals came from, for generations that are saved without a walk. A
// node is asked about many at once, at a few bytes each.
#pragma once

#include <map>
#include <vector>

#include "arrival/post.h"
#include "inband/ring.h"

namespace lastin {

// On a barrier's root.
class ArrivalQuestions {
 public:
  // Generations ascend.
  void add(Generation generation, OpRef arrival) {
    by_node_[arrival.node].emplace_back(generation, arrival.op);
  }
  void send(BarrierId barrier, Post& post) const;

 private:
  std::map<NodeId, std::vector<std::pair<Generation, OpId>>> by_node_;
};

void answer_arrival_question(Ring& ring, Post& post, ByteReader& in);

struct ArrivalAnswer {
  NodeId node{};
  std::vector<std::pair<Generation, KindId>> kinds;  // Zero for an arrival that it has forgotten.

  // From after its barrier's id.
  static ArrivalAnswer decode(ByteReader& in);
};

}  // namespace lastin
