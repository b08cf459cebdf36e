// Serves walks on one node: adds this node's links, then passes the walk on or ends it.
#pragma once

#include <vector>

#include "chain/ring.h"
#include "chain/walk.h"

namespace lastin {

class Walker {
 public:
  Walker(Ring& ring, Post& post) : ring_(ring), post_(post) {}

  void on_walk(ByteReader& in);

 private:
  // Which generation's walk took a link first. A lost mark only makes a walk longer: the root cuts
  // each chain where an earlier record holds it.
  struct Mark {
    std::uint64_t key = 0;
    Generation generation{};
  };

  std::optional<Generation> taken_earlier(const WalkId& walk, OpId op);
  void add_link(const RingEntry& entry, bool ends_walk);
  void report(Walk& walk, Ending ending, Generation held_by = {});

  Ring& ring_;
  Post& post_;
  std::vector<Mark> marks_;
  ByteWriter links_;
  Trail likely_trail_;
};

}  // namespace lastin
