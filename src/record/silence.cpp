#include "record/silence.h"

namespace lastin {

void Silence::add(const Silence& other) {
  for (const auto& [observer, nodes] : other.unreachable) unreachable[observer].add(nodes);
  while (unreachable.size() > kMaxObservers) unreachable.erase(std::prev(unreachable.end()));
  on_own_host.add(other.on_own_host);
}

NodeSet Silence::stopped() const {
  NodeSet observers;
  for (const auto& [observer, nodes] : unreachable) observers.add(observer);
  return on_own_host.without(observers);
}

void Silence::encode(ByteWriter& out) const {
  out.varint(unreachable.size());
  for (const auto& [observer, nodes] : unreachable) {
    out.id(observer);
    nodes.encode(out);
  }
  on_own_host.encode(out);
}

Silence Silence::decode(ByteReader& in) {
  Silence silence;
  for (auto left = in.at_most(kMaxObservers); left > 0; --left) {
    const NodeId observer = in.node();
    silence.unreachable[observer] = NodeSet::decode(in);
  }
  silence.on_own_host = NodeSet::decode(in);
  return silence;
}

}  // namespace lastin
