#include "query/commands/top/op_steps.h"

#include <algorithm>
#include <cmath>

#include "query/steps/exact_stretches.h"

namespace lastin::query {
namespace {

struct OpInStep {
  Generation step{};
  Nanos end_ns = 0;
  double unfollowed_ns = 0;  // The time that no chain lists.
  double op_ns = 0;
  Cause largest;  // Of its parts.
  double largest_ns = 0;

  void add(NodeId node, const Label& op, double time_ns) {
    op_ns += time_ns;
    if (time_ns <= largest_ns) return;
    largest_ns = time_ns;
    largest = {.node = node, .peer = node, .op = op};
  }
};

class OpStepSums {
 public:
  OpStepSums(const Source& steps, const CauseFilter& filter) : steps_(steps), filter_(filter) {}

  std::vector<OpInStep> in(Span span) const {
    std::vector<OpInStep> all;
    const auto add_step = [&](const Record& step) {
      all.push_back({step.generation, step.triggered_ns, static_cast<double>(step.duration_ns)});
    };
    Sweep{.level = kEntriesOnly, .saved = add_step}.run(steps_, span);
    if (all.empty()) return all;
    const auto add = [&](const Record& generation) { add_generation(generation, all); };
    for (const ExactStretch& stretch : exact_stretches(steps_, span)) {
      Sweep{.level = kEntriesOnly, .detail = Detail::with_chains, .walked_only = true, .saved = add}
          .run(stretch.source, stretch.whole);
      for (const GenerationPart& part : stretch.parts) add(part.record);
    }
    return all;
  }

  [[nodiscard]] bool fits(NodeId node, const Label& op) const {
    return op.name() == filter_.op && filter_.node.value_or(node) == node &&
           !filter_.except.contains(node) &&
           (!filter_.host || steps_.host_of(node) == *filter_.host);
  }

 private:
  // Steps may be marked inside a generation, so each link goes to the step in which it ended.
  void add_generation(const Record& record, std::vector<OpInStep>& all) const {
    const Nanos began_ns = record.triggered_ns - record.duration_ns;
    const auto step_at = [&](Nanos time_ns) -> OpInStep& {
      return *std::ranges::lower_bound(all.begin(), all.end() - 1, time_ns, {}, &OpInStep::end_ns);
    };
    double listed_ns = 0;
    Nanos end_ns = record.triggered_ns;
    for (const Link& link :
         record.chains.empty() ? std::span<const Link>() : record.chains[0].links) {
      const Nanos time_ns =
          std::clamp<Nanos>(link.duration_ns, 0, std::max<Nanos>(end_ns - began_ns, 0));
      const Nanos with_wait_ns = std::min(time_ns + std::max<Nanos>(link.wait_ns, 0),
                                          std::max<Nanos>(end_ns - began_ns, 0));
      OpInStep& step = step_at(end_ns - time_ns / 2);
      step.unfollowed_ns -= static_cast<double>(with_wait_ns);
      if (fits(link.node, link.op)) {
        step.add(link.node, link.op, static_cast<double>(time_ns));
        listed_ns += static_cast<double>(time_ns);
      }
      end_ns -= with_wait_ns;
    }
    // One cause stands for all the ops that seldom run, and may have a name that no link has.
    record.each_cause([&](const Cause& cause) {
      if (listed_ns == 0 && cause.kind == CauseKind::op && fits(cause.node, cause.op))
        step_at(record.triggered_ns)
            .add(cause.node, cause.op, static_cast<double>(cause.duration_ns));
    });
  }

  const Source& steps_;
  const CauseFilter& filter_;
};

}  // namespace

std::vector<RankedStep> steps_by_op_on_path(const Source& steps, Span settled,
                                            const CauseFilter& filter, std::size_t limit) {
  const OpStepSums sums(steps, filter);
  OpInStep folded;
  double all_folded_ns = 1;
  const RunTotals totals(steps);
  CriticalPath(steps, totals, settled).each_window([&](const TotalsWindow& window) {
    for (const PathTotals& row : window.path->rows) {
      all_folded_ns += static_cast<double>(row.folded_ns);
      if (sums.fits(row.node, window.ops[row.op]))
        folded.add(row.node, window.ops[row.op], static_cast<double>(row.folded_ns));
    }
  });
  std::vector<OpInStep> longest;
  for (std::vector<OpInStep>& part :
       sums_of_parts(settled, [&](Span span) { return sums.in(span); })) {
    for (OpInStep& one : part) {
      one.add(folded.largest.node, folded.largest.op,
              std::max(one.unfollowed_ns, 0.0) * folded.op_ns / all_folded_ns);
      if (one.op_ns >= 1) longest.push_back(std::move(one));
    }
    std::ranges::stable_sort(longest, std::greater(), &OpInStep::op_ns);
    longest.resize(std::min(longest.size(), limit));
  }
  std::vector<RankedStep> ranked;
  for (OpInStep& one : longest) {
    one.largest.duration_ns = std::llround(one.op_ns);
    if (const auto record = nearest_saved(steps, {one.step, one.step + 1}, Direction::forward))
      ranked.push_back({one.largest.duration_ns, *record, one.largest});
  }
  return ranked;
}

}  // namespace lastin::query
