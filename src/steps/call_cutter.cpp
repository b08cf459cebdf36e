// The steps of one rank, which end as it returns from a call that is no generation. They were not
// walked, so a slow one gets the cause that fits it of the generations around it.
#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "steps/chain_loops.h"
#include "steps/step_cutter.h"
#include "steps/timed_calls.h"

namespace lastin {
namespace {

constexpr std::uint64_t kCalledStepsInBlock = 256;

// Whether the cause's worst run alone has half of that excess, and lies in the step.
bool is_placed_in(const Record& step, Nanos excess_ns, const Cause& cause, const Record& record) {
  const std::optional<Nanos> to_ns = end_of_run_ns(record, cause);
  if (!to_ns) return false;
  const Link& worst = record.chains.front().links[cause.link.value()];
  Nanos own_ns = cause.kind == CauseKind::op ? worst.duration_ns - worst.typical_ns.value_or(0) : 0;
  for (const Stall& stall : worst.stalls) {
    if (stall.kind == cause.kind) own_ns += stall.duration_ns - stall.typical_ns;
  }
  const Nanos shared_ns =
      std::min(*to_ns, step.triggered_ns) -
      std::max(*to_ns - worst.duration_ns - worst.wait_ns, step.triggered_ns - step.duration_ns);
  return 2 * std::min(own_ns, shared_ns) >= excess_ns;
}

// A run that was still under way when the step ended cannot have held it up. A chain's times are
// sums, and are off by as much as the clocks are.
bool outlasts(const Record& step, const Cause& cause, const Record& record) {
  constexpr Nanos kLeastTellingNs = 200 * kMicro;
  const std::optional<Nanos> end_ns = end_of_run_ns(record, cause);
  return cause.kind == CauseKind::op && cause.runs == 1 && end_ns &&
         *end_ns - step.triggered_ns >
             kLeastTellingNs + 2 * record.error_ns + (record.triggered_ns - *end_ns) / 50;
}

// One run's delay reaches a rank at one go. So if a later step lost the rest of it, this one waited
// for something else, though the chain may not tell when that run was.
bool rest_came_later(Nanos excess_ns, const Cause& cause, const Record& record,
                     std::span<const Nanos> ends_ns, Nanos usual_ns) {
  const Nanos rest_ns = cause.excess_ns() - excess_ns;
  if (cause.kind != CauseKind::op || cause.runs > 1 ||
      !StepJudge::grew(usual_ns + rest_ns, usual_ns))
    return false;
  for (std::size_t i = 1; i < ends_ns.size() && ends_ns[i - 1] < record.triggered_ns; ++i) {
    if (4 * std::abs(ends_ns[i] - ends_ns[i - 1] - usual_ns - rest_ns) < rest_ns) return true;
  }
  return false;
}

// The generations that overlap some steps.
class GenerationsAround {
 public:
  GenerationsAround(const SavedRun& run, const std::string& barrier, Nanos from_ns, Nanos to_ns)
      : end_(run.barriers.at(barrier).end) {
    const auto take = [&](const SavedRows& rows) {
      if (!gaps_.empty() && gaps_.back().to_ns == INT64_MAX) {
        const Record next = rows.columns.records(rows.begin, rows.begin + 1).front();
        const Nanos start_ns = next.triggered_ns - next.duration_ns;
        gaps_.back().to_ns = start_ns > gaps_.back().from_ns ? start_ns : next.triggered_ns;
      }
      each_call(rows,
                [&](const Label& /*call*/, Nanos end_ns, Generation at, const Record* walked) {
                  triggers_.emplace_back(end_ns, at);
                  if (walked != nullptr && walked->cause) with_causes_.push_back(*walked);
                });
      return triggers_.back().first < to_ns;
    };
    const auto lose = [&](Generation /*first*/, Generation /*end*/, const std::string& reason) {
      if (gaps_.empty() || gaps_.back().to_ns != INT64_MAX)
        gaps_.push_back({triggers_.empty() ? 0 : triggers_.back().first, INT64_MAX, reason});
      return true;
    };
    run.read(barrier, run.generation_before(barrier, from_ns), end_, Detail::with_chains,
             {take, lose});
  }

  // Why one was dropped that was under way in that time. Empty if none was.
  [[nodiscard]] std::string_view dropped_in(Nanos from_ns, Nanos to_ns) const {
    const auto gap = std::ranges::upper_bound(gaps_, from_ns, {}, &Gap::to_ns);
    return gap != gaps_.end() && gap->from_ns < to_ns ? gap->reason : std::string_view();
  }

  [[nodiscard]] Generation under_way_at(Nanos time_ns) const {
    const auto found = std::ranges::lower_bound(triggers_, std::pair(time_ns, Generation{}));
    return found != triggers_.end() ? found->second : end_;
  }

  // It is `unknown` unless just one culprit has a cause of about the step's excess. Causes that are
  // known to lie in the step rule out the others. `ends_ns` are its own and later steps'.
  void explain(Record& step, Nanos excess_ns, std::span<const Nanos> ends_ns) const {
    const Cause* found = nullptr;
    const Record* found_in = nullptr;
    bool alone = true;
    bool found_is_placed = false;
    // Its delay may lie after the last collective.
    const bool may_be_unwalked = under_way_at(step.triggered_ns - excess_ns / 2) == end_;
    for (const Record& record : with_causes_) {
      if (record.triggered_ns <= step.triggered_ns - step.duration_ns) continue;
      if (record.triggered_ns - record.duration_ns >= step.triggered_ns) break;
      record.each_cause([&](const Cause& cause) {
        if (2 * cause.excess_ns() < excess_ns ||
            cause.excess_ns() / 2 / std::max(cause.runs, 1U) > excess_ns)
          return;
        const bool placed = is_placed_in(step, excess_ns, cause, record);
        if (((found_is_placed || may_be_unwalked) && !placed) || outlasts(step, cause, record))
          return;
        if (!end_of_run_ns(record, cause) &&
            rest_came_later(excess_ns, cause, record, ends_ns, step.duration_ns - excess_ns))
          return;
        const bool first = std::exchange(found_is_placed, placed) != placed || found == nullptr;
        alone = first || (alone && std::tie(found->kind, found->node, found->op) ==
                                       std::tie(cause.kind, cause.node, cause.op));
        found = &cause;
        found_in = &record;
      });
    }
    if (found == nullptr || !alone) {
      step.cause = {CauseKind::unknown, step.ready_last, step.ready_last,
                    step.chains.at(0).links.at(0).op, excess_ns};
      return;
    }
    step.chains = found_in->chains;
    Cause& cause = step.cause.emplace(*found);
    if (cause.runs > 1 && 2 * cause.excess_ns() > 3 * excess_ns)
      cause.typical_ns /= std::exchange(cause.runs, 1);
    cause.duration_ns = cause.typical_ns + std::min(found->excess_ns(), excess_ns);
  }

 private:
  struct Gap {
    Nanos from_ns = 0;
    Nanos to_ns = 0;
    std::string reason;
  };

  Generation end_;
  std::vector<Gap> gaps_;
  std::vector<std::pair<Nanos, Generation>> triggers_;
  std::vector<Record> with_causes_;
};

class CallCutter final : public StepCutter {
 public:
  CallCutter(const SavedRun& run, const StepRule& rule, Rest rest);

  [[nodiscard]] StepRange bounds() const override { return {rule_.first, rule_.first + count()}; }
  [[nodiscard]] std::uint64_t count() const override { return call_.left_ns.size(); }
  [[nodiscard]] StepRange block_of(Generation step) const override {
    const Generation first =
        rule_.first + (step - rule_.first) / kCalledStepsInBlock * kCalledStepsInBlock;
    return {first, first + kCalledStepsInBlock};
  }
  [[nodiscard]] std::vector<CutPart> cut(StepRange block) const override;
  [[nodiscard]] bool withholds() const override { return withholds_; }
  [[nodiscard]] std::string doubt() const override {
    if (call_.whole || !run_.has_closed(TimedCalls::log_of(rank_))) return "";
    return fmt::format(
        "only the first {} such calls of rank {} were timed; name a collective, or call "
        "lastin_step(n) in the program",
        count(), raw(rank_));
  }

 private:
  [[nodiscard]] Nanos start_ns(std::size_t step) const {
    return step == 0 ? std::min(call_.began_ns, call_.left_ns[0]) : call_.left_ns[step - 1];
  }
  [[nodiscard]] Nanos duration_ns(std::size_t step) const {
    return call_.left_ns[step] - start_ns(step);
  }

  const SavedRun& run_;
  const StepRule& rule_;
  NodeId rank_;
  TimedCall call_;
  bool withholds_ = false;
};

CallCutter::CallCutter(const SavedRun& run, const StepRule& rule, Rest rest)
    : run_(run), rule_(rule), rank_(rule.timed_rank.value()) {
  const std::string path(rule.loop.once.name());
  call_ = std::move(timed_calls(run, TimedCalls::log_of(rank_), path)[path]);
  if (rest == Rest::nothing || run.has_closed(rule.barrier)) return;
  // A step's cause is not known until the generation around it has ended.
  const auto later =
      std::ranges::upper_bound(call_.left_ns, run.barriers.at(rule.barrier).counted_until_ns());
  withholds_ = later != call_.left_ns.end();
  call_.left_ns.erase(later, call_.left_ns.end());
}

std::vector<CutPart> CallCutter::cut(StepRange block) const {
  const std::size_t first = block.first - rule_.first;
  const std::size_t end = std::min(block.end - rule_.first, count());
  const GenerationsAround around(run_, rule_.barrier, start_ns(first), call_.left_ns.at(end - 1));
  UsualStep usual;
  const std::size_t learnt_from = first - std::min(first, UsualStep::kSamples);
  for (std::size_t step = learnt_from; step < end && !usual.full(); ++step)
    usual.learn({}, duration_ns(step));

  RecordColumns steps{.first = block.first, .previous_triggered_ns = start_ns(first)};
  const Label op(fmt::format("all up to {}", rule_.loop.once.name()));
  const Label barrier(rule_.barrier);
  CutParts parts(block);
  for (std::size_t step = first; step < end; usual.learn({}, duration_ns(step++))) {
    if (const std::string_view reason = around.dropped_in(start_ns(step), call_.left_ns[step]);
        !reason.empty()) {
      const Generation next = rule_.first + step + 1;
      parts.add_saved(std::exchange(steps, {next, call_.left_ns[step]}));
      parts.drop_until(next, std::string(drop_text::kPartDroppedSince).append(reason));
      continue;
    }
    if (steps.places.empty() || steps.places.back().usual_ns != usual.duration_ns()) {
      steps.places.push_back({op, usual.duration_ns(), usual.duration_ns(), rule_.loop.once,
                              barrier, usual.jitter_limit_ns()});
    }
    steps.triggered_ns.push_back(call_.left_ns[step]);
    steps.ready_last.push_back(rank_);
    steps.place.push_back(static_cast<std::uint32_t>(steps.places.size() - 1));
    steps.margin_ns.push_back(kNoTime);
    steps.error_ns.push_back(0);
    steps.op_ns.push_back(round_to_5_bits(duration_ns(step)));
    // Any rank may have been last.
    steps.tie_ranges.push_back(static_cast<std::uint32_t>(rule_.members.ranges().size()));
    std::ranges::copy(rule_.members.ranges(), std::back_inserter(steps.ties));
    steps.steps.emplace_back(around.under_way_at(start_ns(step)),
                             around.under_way_at(call_.left_ns[step]));
    const Nanos usual_ns = usual.duration_ns().value_or(duration_ns(step));
    if (!StepJudge::grew(duration_ns(step), usual_ns) ||
        duration_ns(step) <= usual.jitter_limit_ns())
      continue;
    Record record = std::move(steps.records(steps.size() - 1, steps.size()).front());
    around.explain(record, duration_ns(step) - usual_ns, std::span(call_.left_ns).subspan(step));
    if (record.cause.value().node != rank_) {
      record.call = Label(record.call.name(),
                          fmt::format("it is rank {}'s step, which another rank's delay may have "
                                      "taken some steps to reach",
                                      raw(rank_)));
    }
    steps.walked.push_back(std::move(record));
  }
  parts.add_saved(std::move(steps));
  return parts.take();
}

}  // namespace

std::unique_ptr<StepCutter> call_cutter(const SavedRun& run, const StepRule& rule, Rest rest) {
  return std::make_unique<CallCutter>(run, rule, rest);
}

}  // namespace lastin
