#include "arrival/missing_arrivals.h"

namespace lastin {

void MissingArrivals::on_report(NodeId child, ByteReader& in) {
  reports_[child] = {in.id<Generation>(), NodeSet::decode(in)};
}

NodeSet MissingArrivals::missing_below(NodeId child, Generation open, const NodeSet& silent) const {
  const auto told = reports_.find(child);
  if (!silent.contains(child) && told != reports_.end()) {
    if (told->second.generation == open) return told->second.missing;
    if (may_lie_unread_ && told->second.generation > open) return {};
  }
  NodeSet members = members_below_(child);
  if (!silent.contains(child)) return members;
  const NodeSet unheard = members.without(members.without(silent));
  return unheard.empty() ? members : unheard;
}

std::optional<NodeSet> MissingArrivals::review(Generation open, NodeSet own,
                                               std::span<const NodeId> awaited,
                                               const NodeSet& silent) {
  Report report{open, std::move(own)};
  for (const NodeId child : awaited) report.missing.add(missing_below(child, open, silent));
  // It has all that it needs, and has not read it or passed it on.
  if (may_lie_unread_ && report.missing.empty()) report.missing.add(post_.self());
  if (report.missing.empty() || report == told_) return std::nullopt;

  const bool first = !told_ || told_->generation != open;
  told_ = report;
  if (!parent_) return report.missing;
  if (!first || may_lie_unread_ || report.missing != members_below_(post_.self())) {
    ByteWriter& out = post_.compose(MessageType::waiting);
    out.fixed(id_);
    out.id(open);
    report.missing.encode(out);
    post_.send(*parent_, out.view());
  }
  return std::nullopt;
}

}  // namespace lastin
