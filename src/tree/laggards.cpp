#include "tree/laggards.h"

namespace lastin {

void Laggards::on_waiting(NodeId child, ByteReader& in) {
  reports_[child] = {in.id<Generation>(), NodeSet::decode(in)};
}

std::optional<NodeSet> Laggards::review(Generation open, const NodeSet& silent) {
  const Tree& tree = *combiner_.shape().tree;
  const NodeId self = post_.self();
  Report report{open};
  for (const NodeId node : combiner_.missing(open)) {
    const auto told = reports_.find(node);
    if (node == self || silent.contains(node)) {
      report.missing.add(node);
    } else if (told != reports_.end() && told->second.generation == open) {
      report.missing.add(told->second.missing);
    } else {
      report.missing.add(tree.subtree(node));
    }
  }
  if (report.missing.empty() || report == told_) return std::nullopt;

  const bool first = !told_ || told_->generation != open;
  told_ = report;
  const std::optional<NodeId> parent = tree.parent(self);
  if (!parent) return report.missing;
  if (!first || report.missing != tree.subtree(self)) {
    ByteWriter& out = post_.compose(MessageType::waiting);
    out.fixed(combiner_.shape().id);
    out.id(open);
    report.missing.encode(out);
    post_.send(*parent, out.view());
  }
  return std::nullopt;
}

}  // namespace lastin
