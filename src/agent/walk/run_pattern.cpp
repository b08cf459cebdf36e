#include "agent/walk/run_pattern.h"

#include <algorithm>
#include <utility>

namespace lastin::agent {
namespace {

constexpr std::uint64_t kMostEntriesForAPattern = 4'096;
constexpr std::size_t kRunsOfAPattern = 4;
constexpr std::uint64_t kGenerationsOfAPattern = 3;
// A loop's first long run has the others after it.
constexpr Nanos kMeansLookedAhead = 64;

auto is_op_of(const Stretch& run) {
  return [op = run.op](timeline::OpIndex other) { return other == op; };
}

// Whether long runs have followed each other so soon in the last few generations too, as they do if
// one of a step's exchanges has fewer sides. So they may have, if that cannot be told.
bool is_usual_period(const LaneHistory& lane, const Stretch& run, Nanos least_long_ns,
                     std::pair<RunTime, RunTime> generation, Nanos period) {
  std::uint64_t runs_in_generation = 0;
  std::uint64_t runs_before = 0;
  std::uint64_t seen = 0;
  std::optional<Nanos> since_long;
  const auto has_read_enough = [&] {
    return runs_before > kGenerationsOfAPattern * runs_in_generation;
  };
  const auto take = [&](const LaneHistory::Run& one) {
    ++(one.to > generation.first ? runs_in_generation : runs_before);
    if (since_long) ++*since_long;
    if (one.to - one.from > least_long_ns && std::exchange(since_long, 0) == period &&
        runs_before > 0) {
      ++seen;
    }
    return !has_read_enough();
  };
  lane.each_work({}, generation.second, kGenerationsOfAPattern * kMostEntriesForAPattern,
                 is_op_of(run), take);
  return 2 * seen > kGenerationsOfAPattern || !has_read_enough();
}

}  // namespace

Nanos regular_part_ns(const LaneHistory& lane, const Stretch& run, const Baseline& usual,
                      Nanos excess_ns, std::pair<RunTime, RunTime> generation, Nanos slow_ns) {
  const Nanos mean_ns = lane.mean_ns(run);
  if (mean_ns < 2 * usual.median_ns) return 0;
  const Nanos least_long_ns = std::max({usual.limit_ns(), 4 * usual.median_ns, mean_ns});
  std::vector<Nanos> long_ns;
  std::vector<Nanos> periods;  // In runs, from each long one to the next.
  std::optional<Nanos> since_long;
  Nanos runs_in_generation = 0;
  std::vector<Nanos> back;  // The two periods before this run.
  RunTime later_end;
  const auto take = [&](const LaneHistory::Run& one) {
    runs_in_generation += one.to > generation.first ? 1 : 0;
    if (since_long) ++*since_long;
    if (one.to - one.from <= least_long_ns) return true;
    if (const auto period = std::exchange(since_long, 0)) {
      periods.push_back(*period);
      if (later_end <= run.to && back.size() < 2) back.push_back(*period);
    }
    later_end = one.to;
    if (one.to != run.to) long_ns.push_back(one.to - one.from - usual.median_ns);
    return long_ns.size() < 2 * kRunsOfAPattern || back.size() < 2;
  };
  const RunTime until = std::min(generation.second, run.to + kMeansLookedAhead * mean_ns);
  lane.each_work({}, until, kMostEntriesForAPattern, is_op_of(run), take);
  if (long_ns.size() < 2) return 0;
  std::ranges::sort(long_ns);
  std::ranges::sort(periods);
  const Nanos period = periods[(periods.size() - 1) / 2];
  const Nanos median_ns = long_ns[(long_ns.size() - 1) / 2];
  // Work that only some steps have is their cause, and so is work that began of late.
  if (period < 2 || runs_in_generation < period ||
      2 * (mean_ns - usual.median_ns) * period < median_ns) {
    return 0;
  }
  if (2 * slow_ns >= excess_ns && back.size() == 2 && back[0] < period &&
      back[0] + back[1] != period &&
      !is_usual_period(lane, run, least_long_ns, generation, back[0])) {
    return 0;
  }
  const Nanos most_ns = long_ns[long_ns.size() - 2];
  return excess_ns <= most_ns + most_ns / 4 ? excess_ns : median_ns;
}

bool follows_late_runs(const LaneHistory& lane, const Stretch& run, const Baseline& usual) {
  std::size_t late = 0;
  lane.each_work(
      {}, run.from, kMostEntriesForAPattern, is_op_of(run), [&](const LaneHistory::Run& one) {
        return one.to > run.from || (usual.unusual(one.to - one.from) && ++late < kRunsOfAPattern);
      });
  return late == kRunsOfAPattern;
}

}  // namespace lastin::agent
