#include "agent/stacks/grown_calls.h"

#include <algorithm>

#include "agent/stacks/activity.h"
#include "agent/stacks/traces.h"

namespace lastin::agent {
namespace {

// A lesser delay can fall between any two samples.
constexpr Nanos kLeastPlacedNs = 8 * kMilli;
// Half of the kernel's tick, at which samples are taken.
constexpr Nanos kAroundASampleNs = 2 * kMilli;
constexpr double kMostOfTheExcess = 1.25;
constexpr std::size_t kMostComparedRuns = 3;
constexpr std::size_t kMostSearchedStretches = 256;
constexpr Nanos kComparedWithinNs = 60 * kSecond;

using CallSpan = std::span<const Trace::Calls::value_type>;

struct OpRun {
  Rank* rank = nullptr;
  std::uint16_t lane = 0;
  const Stretch* work = nullptr;

  // Without the time in which it waited for a core.
  [[nodiscard]] Nanos own_ns() const {
    const LostTime lost = rank->lanes()[lane].lost(work->from, work->to);
    return work->to - work->from - lost.runnable_ns - lost.ours_ns;
  }
};

// Other runs of its op that took about `length_ns`: those of the host's other ranks at the same
// time, and then with `earlier` its thread's latest.
std::vector<OpRun> runs_like(const OpRun& run, Ranks& ranks, Nanos length_ns, Nanos within_ns,
                             bool earlier) {
  const OpKind* const kind = run.rank->op(run.work->op).kind;
  std::vector<OpRun> like;
  const auto search = [&](Rank& rank, RunTime from, RunTime to) {
    const std::span<const Stretch> kept = rank.lanes()[run.lane].kept(from, to);
    const std::size_t most = like.size() + kMostComparedRuns;
    for (std::size_t back = 1;
         back <= std::min(kept.size(), kMostSearchedStretches) && like.size() < most; ++back) {
      const OpRun other{&rank, run.lane, &kept[kept.size() - back]};
      if (!other.work->call && rank.known_kind(other.work->op) == kind &&
          std::abs(other.own_ns() - length_ns) <= within_ns) {
        like.push_back(other);
      }
    }
  };
  for (Rank& rank : ranks.all()) {
    if (&rank == run.rank || run.lane >= rank.lanes().size()) continue;
    if (like.size() < kMostComparedRuns) search(rank, run.work->from, run.work->to);
  }
  if (earlier) search(*run.rank, run.work->from - kComparedWithinNs, run.work->from);
  return like;
}

// A run's samples, and the time that they put in each call.
class SampledRun {
 public:
  SampledRun(const OpRun& run, HostView& host, const RunClock& clock)
      : traces_(Samples(*run.rank, run.lane, *run.work, 0, host, clock).running_traces()),
        length_ns_(run.work->to - run.work->from) {
    for (const Trace& trace : traces_) {
      calls_.push_back(trace.calls());
      calls_.back().emplace_back();  // Its innermost function's own code.
    }
  }
  SampledRun(const SampledRun&) = delete;
  SampledRun& operator=(const SampledRun&) = delete;
  SampledRun(SampledRun&&) = default;
  SampledRun& operator=(SampledRun&&) = default;
  ~SampledRun() = default;

  [[nodiscard]] const std::vector<Trace>& traces() const { return traces_; }
  [[nodiscard]] CallSpan calls(std::size_t trace) const { return calls_[trace]; }

  // Both take outermost calls. In this one, each moment counts for the nearest sample.
  [[nodiscard]] double likely_share(CallSpan outer) const {
    Nanos time_ns = 0;
    for (std::size_t i = 0; i < traces_.size(); ++i) {
      if (!is_in(i, outer)) continue;
      time_ns += gap_before_ns(i) / (i == 0 ? 1 : 2);
      time_ns += gap_before_ns(i + 1) / (i + 1 == traces_.size() ? 1 : 2);
    }
    return share_of(time_ns);
  }
  // Inside them, or else outside. A gap counts only between two samples that agree.
  [[nodiscard]] double sure_share(CallSpan outer, bool inside) const {
    Nanos time_ns = 0;
    for (std::size_t i = 0; i <= traces_.size(); ++i) {
      const bool before = i > 0 && is_in(i - 1, outer) == inside;
      const bool after = i < traces_.size() && is_in(i, outer) == inside;
      if (before && after) time_ns += gap_before_ns(i);
      if (before != after) time_ns += std::min(gap_before_ns(i) / 2, kAroundASampleNs);
    }
    // Half of what came before two that agree.
    if (traces_.size() > 1 && is_in(0, outer) == inside && is_in(1, outer) == inside) {
      time_ns += std::min(gap_before_ns(0), gap_before_ns(1)) / 2;
    }
    return share_of(time_ns);
  }

 private:
  [[nodiscard]] bool is_in(std::size_t trace, CallSpan outer) const {
    return std::ranges::mismatch(outer, calls_[trace]).in1 == outer.end();
  }
  [[nodiscard]] Nanos gap_before_ns(std::size_t trace) const {
    return (trace < traces_.size() ? traces_[trace].into_run_ns : length_ns_) -
           (trace > 0 ? traces_[trace - 1].into_run_ns : 0);
  }
  [[nodiscard]] double share_of(Nanos time_ns) const {
    return static_cast<double>(time_ns) / static_cast<double>(length_ns_);
  }

  std::vector<Trace> traces_;
  std::vector<Trace::Calls> calls_;  // They point into those.
  Nanos length_ns_;
};

// A late run beside usual ones.
class Growth {
 public:
  Growth(const Cause& cause, const OpRun& run, Ranks& ranks, const RunClock& clock)
      : late_(run, ranks.host(), clock),
        late_ns_(static_cast<double>(run.own_ns())),
        usual_ns_(static_cast<double>(cause.typical_ns)) {
    if (late_.traces().empty()) return;
    for (const OpRun& like : runs_like(run, ranks, cause.typical_ns, cause.excess_ns() / 4, true)) {
      usual_.emplace_back(like, ranks.host(), clock);
      if (usual_.back().traces().empty()) usual_.pop_back();
    }
  }

  // Null unless it is surely better than `stack`.
  [[nodiscard]] const Trace* better_than(const std::vector<Label>& stack) const {
    const std::vector<Trace>& traces = late_.traces();
    if (traces.empty()) return nullptr;
    const std::size_t best = most_grown();
    const auto old =
        std::ranges::find(traces, stack, [](const Trace& one) { return stack_of(&one); });
    if (old == traces.end()) return least_ns(late_.calls(best)) > 0 ? &traces[best] : nullptr;

    const CallSpan olds = late_.calls(old - traces.begin());
    const auto parting = std::ranges::mismatch(olds, late_.calls(best)).in1;
    if (parting == olds.end()) return nullptr;
    const std::size_t depth = parting - olds.begin() + 1;
    const double bests_ns = least_ns(late_.calls(best).first(depth));
    const double olds_ns =
        usual_.empty() ? least_ns(olds.first(depth)) : most_ns(olds.first(depth));
    // More than the whole run grew by shows that the usual ones did something else.
    if (bests_ns > kMostOfTheExcess * (late_ns_ - usual_ns_)) return nullptr;
    return bests_ns > std::max(olds_ns, 0.0) ? &traces[best] : nullptr;
  }

 private:
  // From the outside in, since outer calls have the most samples to go by.
  [[nodiscard]] std::size_t most_grown() const {
    std::size_t best = 0;
    for (std::size_t depth = 1; depth <= late_.calls(best).size(); ++depth) {
      const CallSpan outer = late_.calls(best).first(depth - 1);
      double bests_ns = least_ns(late_.calls(best).first(depth));
      for (std::size_t i = 0; i < late_.traces().size(); ++i) {
        const CallSpan calls = late_.calls(i);
        if (calls.size() < depth || !std::ranges::equal(calls.first(depth - 1), outer) ||
            calls[depth - 1] == late_.calls(best)[depth - 1]) {
          continue;
        }
        if (const double grown_ns = least_ns(calls.first(depth)); grown_ns > bests_ns) {
          best = i;
          bests_ns = grown_ns;
        }
      }
    }
    return best;
  }

  // From the least to the most, since ranks and steps may run different routines. Without a usual
  // run to go by, it may be all of one.
  [[nodiscard]] std::pair<double, double> usually_ns(CallSpan outer) const {
    if (usual_.empty()) return {0, usual_ns_};
    std::vector<double> shares;
    shares.reserve(usual_.size());
    for (const SampledRun& run : usual_) shares.push_back(run.likely_share(outer));
    const auto [least, most] = std::ranges::minmax(shares);
    return {usual_ns_ * least, usual_ns_ * most};
  }
  // The bounds of how much longer than usual those calls took.
  [[nodiscard]] double least_ns(CallSpan outer) const {
    return late_ns_ * late_.sure_share(outer, true) - usually_ns(outer).second;
  }
  [[nodiscard]] double most_ns(CallSpan outer) const {
    return late_ns_ * (1 - late_.sure_share(outer, false)) - usually_ns(outer).first;
  }

  SampledRun late_;
  std::vector<SampledRun> usual_;
  double late_ns_;
  double usual_ns_;
};

}  // namespace

void find_grown_calls(Cause& cause, Ranks& ranks, std::uint16_t lane, const Stretch& work,
                      const RunClock& clock) {
  OpRun run{&ranks.find(cause.node), lane, &work};
  // Otherwise it has become another thread's.
  if (cause.op != run.rank->op(work.op).kind->work || cause.state != ThreadState::running) return;
  if (cause.excess_ns() < kLeastDescribedNs) return;

  // What all did is best seen on a rank that did no more.
  if (cause.scope == CauseScope::all && run.own_ns() - cause.duration_ns >= cause.excess_ns() / 2) {
    const auto like = runs_like(run, ranks, cause.duration_ns, cause.excess_ns() / 4, false);
    if (like.empty()) return;
    run = like.front();
    Cause theirs = cause;
    describe_work(theirs, *run.rank, lane, *run.work, ranks.host(), clock);
    if (theirs.op != cause.op) return;
    cause.stack = std::move(theirs.stack);
  }
  if (cause.excess_ns() < kLeastPlacedNs || cause.typical_ns < kLeastDescribedNs) return;
  const Growth growth(cause, run, ranks, clock);
  if (const Trace* better = growth.better_than(cause.stack)) cause.stack = stack_of(better);
}

}  // namespace lastin::agent
