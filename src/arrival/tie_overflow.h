// Completes tie sets that are too large for the in-band record. A combiner whose standings have a
// tie overflow sends its names up if the root's have one too, once its own children have done so.
#pragma once

#include <map>
#include <optional>

#include "arrival/latest_arrival.h"

namespace lastin {

// For one barrier. Each call returns the generation's whole tie overflow if it has just become
// known.
class TieOverflows {
 public:
  // The generation's search for the latest has finished with these parts.
  std::optional<NodeSet> expect(Generation generation, TieOverflowParts parts);
  // A child's names. They may come before its standings do.
  std::optional<NodeSet> add(Generation generation, NodeId child, NodeSet nodes);

 private:
  struct Open {
    std::optional<TieOverflowParts> parts;
    std::map<NodeId, NodeSet> received;
  };
  std::optional<NodeSet> complete(std::map<Generation, Open>::iterator entry);

  std::map<Generation, Open> open_;
};

}  // namespace lastin
