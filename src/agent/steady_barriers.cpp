#include "agent/steady_barriers.h"

#include <utility>

namespace lastin::agent {
namespace {

// More than come in one turn. A skip that is older is not seen.
constexpr std::size_t kLatestMarksKept = std::size_t{1} << 14;
// Fewer steps in a row may be a set-up's or an output's.
constexpr std::uint64_t kLeastSteadySteps = 8;
// Most commands read one log, so a second costs more than a rare dropped step.
constexpr std::uint64_t kSkipsToLeave = 3;

}  // namespace

bool SteadyBarriers::Seen::steady() const { return skipped == 0 && steps >= kLeastSteadySteps; }

void SteadyBarriers::add(const StepMarks& marks) {
  for (const auto& [step, time] : marks) latest_marks_.insert(latest_marks_.end(), step);
  while (latest_marks_.size() > kLatestMarksKept) latest_marks_.erase(latest_marks_.begin());
}

void SteadyBarriers::add(BarrierId barrier, const NodeSet& members, Generation generation,
                         Generation step) {
  Seen& seen = seen_[barrier];
  if (seen.steps == 0) {
    seen = {.members = members, .first_step = step, .last_step = step};
  } else if (step <= seen.last_step) {
    return;
  }
  ++seen.steps;
  if (seen.steps_since_skip++ > kLeastSteadySteps) seen.skipped_lately = 0;
  auto mark = latest_marks_.upper_bound(std::exchange(seen.last_step, step));
  for (; mark != latest_marks_.end() && *mark < step; ++mark) {
    ++seen.skipped;
    seen.last_skipped = *mark;
    seen.steps_since_skip = 0;
    if (++seen.skipped_lately >= kSkipsToLeave && !seen.skip) seen.skip = generation;
  }
}

std::optional<Generation> SteadyBarriers::take_skip(BarrierId barrier, Generation end) {
  const auto found = seen_.find(barrier);
  if (found == seen_.end() || found->second.skip.value_or(end) >= end) return std::nullopt;
  return std::exchange(found->second.skip, std::nullopt);
}

std::optional<BarrierId> SteadyBarriers::steadier_than(BarrierId barrier,
                                                       bool however_small) const {
  const auto found = seen_.find(barrier);
  if (found == seen_.end() || found->second.skipped == 0) return std::nullopt;
  const Seen& own = found->second;
  const bool any_size = however_small && own.skipped > own.steps;
  for (const auto& [id, other] : seen_) {
    if (other.steady() && other.first_step <= own.first_step &&
        other.last_step >= own.last_skipped &&
        (any_size || 2 * other.members.size() > own.members.size()) &&
        other.members.without(own.members) != other.members) {
      return id;
    }
  }
  return std::nullopt;
}

std::optional<BarrierId> SteadyBarriers::of_markers(std::size_t members) const {
  for (const auto& [id, other] : seen_) {
    if (other.steady() && (other.members.size() > 1 || members == 1)) return id;
  }
  return std::nullopt;
}

}  // namespace lastin::agent
