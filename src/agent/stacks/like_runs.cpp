#include "agent/stacks/like_runs.h"

#include <algorithm>

namespace lastin::agent {
namespace {

constexpr Nanos kComparedWithinNs = 60 * kSecond;
constexpr std::uint64_t kMostRoutine = 512;
constexpr Likeness kAnyLength{0, kComparedWithinNs << 16};

std::vector<OpRun> runs_like(const OpRun& run, Rank& rank, std::span<const Stretch> kept,
                             Likeness wanted, std::size_t most) {
  const OpKind* const kind = run.rank->op(run.work->op).kind;
  std::vector<OpRun> like;
  for (std::size_t i = kept.size(); i-- > 0 && like.size() < most;) {
    const OpRun other{&rank, run.lane, &kept[i]};
    if (!other.work->call && rank.known_kind(other.work->op) == kind &&
        std::abs(other.own_ns() - wanted.length_ns) <= wanted.within_ns) {
      like.push_back(other);
    }
  }
  return like;
}

}  // namespace

std::vector<OpRun> own_runs_like(const OpRun& run, RunTime until, Likeness like, std::size_t most) {
  const OpKind* const kind = run.rank->op(run.work->op).kind;
  const auto is_alike = [&](timeline::OpIndex op) { return run.rank->known_kind(op) == kind; };
  const auto latest_since = [&](RunTime since) {
    const auto kept = run.history().kept_times(since, until, kMostRoutine, is_alike);
    return runs_like(run, *run.rank, kept, like, most);
  };
  // Each stretch in the window is copied, and the few that are wanted are mostly the latest.
  const std::uint64_t runs = run.rank->reader().segment().ops[run.work->op].runs.load();
  const auto period_ns = static_cast<Nanos>(std::max<Nanos>(until.ns, 0) / (runs | 1));
  const RunTime earliest = run.work->from - kComparedWithinNs;
  const RunTime lately = until - std::min(period_ns, kComparedWithinNs) *
                                     static_cast<Nanos>(2 * std::min(most, kMostRoutine) + 2);
  if (lately > earliest) {
    if (std::vector<OpRun> found = latest_since(lately); found.size() == most) return found;
  }
  return latest_since(earliest);
}

std::vector<OpRun> peers_runs_like(const OpRun& run, Ranks& ranks, Likeness like) {
  std::vector<OpRun> runs;
  for (Rank& rank : ranks.all()) {
    if (&rank == run.rank || run.lane >= rank.lanes().size()) continue;
    const auto kept = rank.lanes()[run.lane].kept_times(run.work->from, run.work->to);
    std::ranges::copy(runs_like(run, rank, kept, like, SIZE_MAX), std::back_inserter(runs));
  }
  return runs;
}

std::optional<Nanos> own_usual_ns(const OpRun& run) {
  constexpr std::size_t kLeastRuns = 3;
  constexpr std::size_t kMostRuns = 64;
  std::vector<Nanos> lengths_ns;
  for (const OpRun& earlier : own_runs_like(run, run.work->from, kAnyLength, kMostRuns))
    lengths_ns.push_back(earlier.own_ns());
  if (lengths_ns.size() < kLeastRuns) return std::nullopt;
  const auto middle = lengths_ns.begin() + (std::ssize(lengths_ns) - 1) / 2;
  std::ranges::nth_element(lengths_ns, middle);
  // Of a short op, only earlier delays are kept.
  if (3 * run.history().mean_ns(*run.work) < *middle) return std::nullopt;
  return *middle;
}

}  // namespace lastin::agent
