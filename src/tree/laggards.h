// Works out which members an open generation still waits for, without their help. A combiner tells
// its parent only when that differs from what it last said, or at first from its whole subtree.
#pragma once

#include <map>
#include <optional>

#include "tree/combiner.h"

namespace lastin {

class Laggards {
 public:
  Laggards(const Combiner& combiner, Post& post) : combiner_(combiner), post_(post) {}

  // Takes a message from after its barrier id.
  void on_waiting(NodeId child, ByteReader& in);
  // A child in `silent` stands for its subtree, of which nothing is known. At the root, returns
  // the barrier's missing members if they have changed.
  std::optional<NodeSet> review(Generation open, const NodeSet& silent);

 private:
  struct Report {
    Generation generation{};
    NodeSet missing;
    bool operator==(const Report&) const = default;
  };

  const Combiner& combiner_;
  Post& post_;
  std::map<NodeId, Report> reports_;
  std::optional<Report> told_;
};

}  // namespace lastin
