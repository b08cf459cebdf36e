#include "inband/router.h"

namespace lastin {

void Leg::begin_message(ByteWriter& out) const {
  out.id(MessageType::forwarded);
  encode(out);
}

void Leg::encode(ByteWriter& out) const {
  out.id(to);
  out.fixed(barrier);
}

Leg Leg::decode(ByteReader& in) { return {in.node(), in.fixed<BarrierId>()}; }

void Router::add(BarrierId barrier, const Tree& tree) {
  if (tree.members() == world_.members() || !tree.members().contains(self())) return;
  numbers_.try_emplace(&tree, numbers_.size() + 1);
  trees_.emplace(barrier, &tree);
}

std::size_t Router::tree_to(BarrierId barrier, NodeId to) const {
  const auto found = trees_.find(barrier);
  if (found == trees_.end() || !found->second->members().contains(to)) return 0;
  return numbers_.at(found->second);
}

void Router::route_for(BarrierId barrier, NodeId to, std::string_view message) {
  if (to == self() || tree_to(barrier, to) == 0) return route(to, message);
  const NodeId hop = trees_.at(barrier)->next_hop(self(), to);
  if (hop == to) return send(to, message);
  forwarded_.clear();
  Leg{to, barrier}.begin_message(forwarded_);
  forwarded_.bytes(message);
  send(hop, forwarded_.view());
}

void Router::forward(ByteReader& in) {
  const auto [to, barrier] = Leg::decode(in);
  const std::string_view message = in.rest();
  if (lane_of(ByteReader(message).id(MessageType::silent)) != Lane::profiler)
    throw Malformed("a message came in the wrong lane");
  barrier == BarrierId{} ? send(to, message) : route_for(barrier, to, message);
}

}  // namespace lastin
