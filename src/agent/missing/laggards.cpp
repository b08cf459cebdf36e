#include "agent/missing/laggards.h"

#include <algorithm>
#include <utility>

#include "agent/topics.h"

namespace lastin::agent {

void Laggards::Counts::add(const Counts& more) {
  if (more.at_least.empty()) return;
  most = std::max(most, more.most);
  if (at_least.empty() || more.least < least) {
    least = more.least;
    at_least = more.at_least;
  } else if (more.least == least) {
    at_least.add(more.at_least);
  }
}

void Laggards::on_report(NodeId child, ByteReader& in) {
  children_[child] = {in.varint(), in.varint(), NodeSet::decode(in)};
}

void Laggards::tell(std::uint64_t id, const Group& group, Post& post, Counts counts) {
  if (counts == last_) return;
  last_ = std::move(counts);
  unchanged_ = 0;
  if (!group.parent) return;
  ByteWriter& out = compose(post, Topic::laggards);
  out.fixed(id);
  out.varint(last_.least);
  out.varint(last_.most);
  last_.at_least.encode(out);
  post.send(*group.parent, out.view());
}

NodeSet Laggards::review(std::uint64_t id, const Group& group, Post& post, bool moved,
                         std::uint32_t patience, const NodeSet& silent_agents) {
  Counts all = std::exchange(here_, {});
  unchanged_ = moved ? 0 : std::min(unchanged_ + 1, patience);
  if (moved) return {};
  for (const auto& [child, counts] : children_) {
    if (!silent_agents.contains(child)) all.add(counts);  // Its ranks may well have gone on.
  }
  tell(id, group, post, std::move(all));
  const bool behind = !group.parent && unchanged_ == patience && last_.least < last_.most;
  return behind ? last_.at_least : NodeSet();
}

}  // namespace lastin::agent
