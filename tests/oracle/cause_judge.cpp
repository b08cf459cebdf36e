#include "oracle/cause_judge.h"

#include <algorithm>

namespace lastin::oracle {
namespace {

// A cause's unusual runs on its chain.
struct ListedRuns {
  ListedRuns(const Cause& cause, const Record& record, const History& history) {
    for (const Link& link : record.chains.at(0).links) {
      if (!link.unusual || link.node != cause.node || link.op != cause.op) continue;
      duration_ns += link.duration_ns;
      excess_ns += link.duration_ns - link.typical_ns.value_or(0);
      const Run& run = *history.find(link.node, link.op_id);
      Nanos from_ns = run.begin_ns;
      // A hog's link has the number of the op that it kept waiting, since that was ready.
      if (link.typical_ns == 0) {
        has_hog = true;
        from_ns = 0;
        for (const Run* input : history.inputs(run)) from_ns = std::max(from_ns, input->end_ns);
      }
      true_spans.emplace_back(from_ns, run.end_ns);
    }
  }

  [[nodiscard]] Nanos overlap_ns(const ListedRuns& others) const {
    Nanos sum_ns = 0;
    for (const auto& [from_ns, to_ns] : true_spans) {
      for (const auto& [other_from_ns, other_to_ns] : others.true_spans)
        sum_ns +=
            std::max<Nanos>(std::min(to_ns, other_to_ns) - std::max(from_ns, other_from_ns), 0);
    }
    return sum_ns;
  }

  Nanos duration_ns = 0;
  Nanos excess_ns = 0;
  bool has_hog = false;
  std::vector<std::pair<Nanos, Nanos>> true_spans;
};

// For the time of those runs: to the op on other nodes, or on this one for keeping a worker.
Nanos charged_before_ns(const Cause& cause, const ListedRuns& runs, std::span<const Record> earlier,
                        const History& history) {
  Nanos sum_ns = 0;
  for (const Record& record : earlier) {
    record.each_cause([&](const Cause& old) {
      if (old.kind != CauseKind::op || old.op != cause.op) return;
      const ListedRuns old_runs(old, record, history);
      if (old.node != cause.node || old_runs.has_hog || runs.has_hog)
        sum_ns += std::min(runs.overlap_ns(old_runs), old_runs.excess_ns);
    });
  }
  // The root places runs by its own clock, back from the trigger.
  return sum_ns > 0 ? sum_ns + sum_ns / 1'000 + 100 * kMicro : 0;
}

}  // namespace

bool sums_up(const Cause& cause, const Record& record, std::span<const Record> earlier,
             const History& history) {
  const ListedRuns listed(cause, record, history);
  const std::size_t count = listed.true_spans.size();
  std::size_t parts = 0;
  std::size_t runs = 0;
  std::size_t most_runs = 0;
  Nanos lacking_ns = listed.excess_ns;
  record.each_cause([&](const Cause& part) {
    if (part.kind != CauseKind::op || part.node != cause.node || part.op != cause.op) return;
    ++parts;
    runs += part.runs;
    most_runs = std::max<std::size_t>(most_runs, part.runs);
    lacking_ns -= part.excess_ns();
  });
  // A fold's link can stand for more runs than its own.
  const bool has_more = record.chains.at(0).fold && runs > count;
  if (parts > 2 || runs < count || (most_runs > count && !has_more)) return false;
  if (lacking_ns < 0 || cause.duration_ns > listed.duration_ns) return has_more;
  if (parts == 1 && listed.duration_ns - cause.duration_ns > lacking_ns) return false;
  if (lacking_ns == 0) return parts == 2 || !has_more;
  return lacking_ns <= charged_before_ns(cause, listed, earlier, history);
}

}  // namespace lastin::oracle
