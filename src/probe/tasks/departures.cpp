#include "probe/tasks/departures.h"

#include <algorithm>

namespace lastin {

void Departures::add(NodeId node, const std::optional<Lack>& cause) {
  nodes_.add(node);
  if (cause) add_held_up(NodeSet::of_range(node, node), *cause);
}

void Departures::add_held_up(const NodeSet& nodes, const Lack& cause) {
  if (held_up_.empty() || cause < cause_) cause_ = cause;
  held_up_.add(nodes);
}

void Departures::add(BarrierId barrier, Missed missed) {
  add(barrier, AtBarrier{NodeSet::of_range(missed.node, missed.node), missed});
}

void Departures::add(BarrierId barrier, const AtBarrier& more) {
  AtBarrier& known = barriers_.try_emplace(barrier, more).first->second;
  known.makers.add(more.makers);
  known.earliest = std::min(known.earliest, more.earliest);
}

void Departures::encode(ByteWriter& out) const {
  nodes_.encode(out);
  held_up_.encode(out);
  out.id(cause_.node);
  out.text(cause_.how);
  for (const auto& [id, barrier] : barriers_) {
    out.fixed(id);
    barrier.makers.encode(out);
    out.id(barrier.earliest.generation);
    out.id(barrier.earliest.node);
  }
}

void Departures::merge(ByteReader& in) {
  nodes_.add(NodeSet::decode(in));
  const NodeSet held_up = NodeSet::decode(in);
  const Lack cause{in.node(), std::string(in.text())};
  if (!held_up.empty()) add_held_up(held_up, cause);
  while (!in.done()) {
    const auto id = in.fixed<BarrierId>();
    add(id, AtBarrier{NodeSet::decode(in), {Generation{in.varint()}, in.node()}});
  }
}

std::optional<Departures::Missed> Departures::missed(BarrierId barrier, const NodeSet& members,
                                                     Generation first) const {
  const auto known = barriers_.find(barrier);
  NodeSet absent = members.without(members.without(nodes_));
  if (known != barriers_.end()) absent = absent.without(known->second.makers);
  if (!absent.empty()) return Missed{first, NodeId{absent.ranges().front().first}};
  return known != barriers_.end() ? std::optional(known->second.earliest) : std::nullopt;
}

Departures::Lack Departures::origin_of(const Lack& lack) const {
  return held_up_.contains(lack.node) ? cause_ : lack;
}

}  // namespace lastin
