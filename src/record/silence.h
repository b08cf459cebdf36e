// Which nodes get no answer from which. A dead neighbour and a broken link look alike from one
// side, so this holds only what was observed, and never whose fault it is.
#pragma once

#include <map>

#include "base/node_set.h"

namespace lastin {

struct Silence {
  // Higher observers are left out.
  static constexpr std::size_t kMaxObservers = 256;

  std::map<NodeId, NodeSet> unreachable;  // By the node that tried.
  NodeSet on_own_host;                    // Tried from their own host, or seen there to be stopped.

  [[nodiscard]] bool empty() const { return unreachable.empty() && on_own_host.empty(); }
  void add(const Silence& other);
  // The nodes that are paused, hung or dead: no network lay between, and they reported nothing.
  [[nodiscard]] NodeSet stopped() const;

  void encode(ByteWriter& out) const;
  static Silence decode(ByteReader& in);
  bool operator==(const Silence&) const = default;
};

}  // namespace lastin
