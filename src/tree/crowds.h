// Completes tie sets that are too large for the in-band record. A combiner whose standings have a
// crowd sends its names up if the root's have one too, once its own children have done so.
#pragma once

#include <map>
#include <optional>

#include "tree/contest.h"

namespace lastin {

// For one barrier. Each call returns the generation's whole crowd if it has just become known.
class Crowds {
 public:
  // The generation's contest has finished with these parts.
  std::optional<NodeSet> expect(Generation generation, CrowdParts parts);
  // A child's names. They may come before its standings do.
  std::optional<NodeSet> add(Generation generation, NodeId child, NodeSet nodes);

 private:
  struct Open {
    std::optional<CrowdParts> parts;
    std::map<NodeId, NodeSet> received;
  };
  std::optional<NodeSet> complete(std::map<Generation, Open>::iterator entry);

  std::map<Generation, Open> open_;
};

}  // namespace lastin
