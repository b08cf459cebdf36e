#include "agent/reduce/raised_means.h"

#include <algorithm>
#include <utility>

#include "agent/reduce/rows.h"

namespace lastin::agent {
namespace {

// These two are the rank's rule (timeline/lane_writer.h).
constexpr Nanos kNotableBeyondMeanNs = 3 * kMilli / 4;
constexpr std::uint64_t kRunsBeforeRoutine = 16;

bool has_raised_mean(Rank& rank, const LaneHistory& lane, timeline::OpIndex op) {
  const std::optional<Baseline>& usual = rank.baseline(op);
  // A host that is cut off learns no baseline.
  if (!usual) return rank.reader().segment().ops[op].runs.load() >= kRunsBeforeRoutine;
  const Nanos least_delayed_ns = std::max(usual->median_ns + kNamedDelayNs, usual->limit_ns());
  return lane.mean_ns({.op = op}) + kNotableBeyondMeanNs > least_delayed_ns;
}

}  // namespace

void RaisedMeans::update(Rank& rank, const LaneHistory& lane, std::span<const Stretch> notable) {
  // A successor may not find the runs that raised them.
  if (!std::exchange(has_looked_, true)) {
    for (timeline::OpIndex op = rank.ops(); op > 0; --op) {
      if (rank.reader().segment().ops[op].runs.load() >= kRunsBeforeRoutine &&
          rank.op(op).lane == &lane - rank.lanes().data()) {
        ops_.insert(ops_.begin(), op);
      }
    }
  }
  for (const Stretch& stretch : notable) {
    if (!stretch.call && !contains(stretch.op))
      ops_.insert(std::ranges::upper_bound(ops_, stretch.op), stretch.op);
  }
  std::erase_if(ops_, [&](timeline::OpIndex op) { return !has_raised_mean(rank, lane, op); });
}

}  // namespace lastin::agent
