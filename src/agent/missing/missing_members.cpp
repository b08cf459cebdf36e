#include "agent/missing/missing_members.h"

namespace lastin::agent {
namespace {

// For so long, no list is better than a part of it.
constexpr std::uint32_t kReviewsForReports = 5;

}  // namespace

void MissingMembers::on_report(NodeId child, ByteReader& in) {
  reports_[child] = {in.varint(), in.at_most(1) == 1, NodeSet::decode(in)};
}

std::optional<NodeSet> MissingMembers::review(std::uint64_t id, const Reduction& reduction,
                                              const Unheard& unheard, const Placement& placement,
                                              Post& post) {
  const std::uint64_t open = reduction.open();
  reviews_ = std::exchange(open_, open) == open ? std::min(reviews_ + 1, kReviewsForReports) : 0;
  if (reviews_ == 0) return told_.reset(), std::nullopt;
  if (reviews_ == 1) entered_here_ = std::max(reduction.entered_here(), open + 1);

  const Group& group = *reduction.group();
  const std::vector<NodeId> awaited = reduction.awaited_children();
  Report report{open, reduction.entered_here() > open || awaited.size() < group.children.size(),
                reduction.missing_here()};
  for (const NodeId child : awaited) {
    const auto told = reports_.find(child);
    if (unheard.agents.contains(child)) {
      if (reduction.entered_here() > entered_here_) continue;
      const NodeSet& below = placement.subtree(group, child);
      report.missing.add(below.without(below.without(unheard.suspects)));
    } else if (told != reports_.end() && told->second.open == open) {
      report.entered = report.entered || told->second.entered;
      report.missing.add(told->second.missing);
    } else if (reviews_ < kReviewsForReports) {
      return std::nullopt;
    }
  }
  if (!group.parent) {
    if (!report.entered) report.missing = {};
    const NodeSet before = std::exchange(told_, report).value_or(Report{}).missing;
    return before != report.missing ? std::optional(report.missing) : std::nullopt;
  }
  if (std::exchange(told_, report) == report) return std::nullopt;
  ByteWriter& out = post.compose(MessageType::waiting);
  out.fixed(id);
  out.varint(open);
  out.varint(report.entered ? 1 : 0);
  report.missing.encode(out);
  post.send(*group.parent, out.view());
  return std::nullopt;
}

}  // namespace lastin::agent
