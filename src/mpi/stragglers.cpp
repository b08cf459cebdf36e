#include "mpi/stragglers.h"

#include <algorithm>

namespace lastin::mpi {

void Stragglers::Progress::add(const Progress& other) {
  if (other.least < least) behind = other.behind;
  if (other.least == least) behind.add(other.behind);
  least = std::min(least, other.least);
  most = std::max(most, other.most);
  barrier = barrier || other.barrier;
}

void Stragglers::on_progress(NodeId child, ByteReader& in) {
  reports_[child] = {in.varint(), in.varint(), NodeSet::decode(in), in.u8() != 0};
}

NodeSet Stragglers::review(const Own& own, std::span<const Subtree> subtrees,
                           const NodeSet& silent) {
  std::erase_if(reports_, [&](const auto& report) { return report.second.most <= own.released; });
  if (!own.stuck && reports_.empty()) return {};

  const NodeId self = post_.self();
  Progress all{own.entered, own.entered, NodeSet::of_range(self, self), own.barrier};
  for (const auto& [child, finished] : subtrees) {
    const auto report = reports_.find(child);
    if (silent.contains(child)) {
      all.add({finished, finished, NodeSet::of_range(child, child)});
    } else if (report != reports_.end() && report->second.least >= finished) {
      all.add(report->second);
    } else {
      all.add({finished, finished, tree_.subtree(child)});
    }
  }
  const std::optional<NodeId> parent = tree_.parent(self);
  if (!parent) return all.barrier && all.least < all.most ? all.behind : NodeSet();
  if (all == told_) return {};
  told_ = all;
  ByteWriter& out = compose(post_, Note::progress);
  out.fixed(id_);
  out.varint(all.least);
  out.varint(all.most);
  all.behind.encode(out);
  out.u8(all.barrier ? 1 : 0);
  post_.send(*parent, out.view());
  return {};
}

}  // namespace lastin::mpi
