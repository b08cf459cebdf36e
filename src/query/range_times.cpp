#include "query/range_times.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "query/op_judge.h"
#include "query/sweep.h"

namespace lastin::query {
namespace {

// Of the range. Small delays that are spread about evenly are not worth another pass over the
// totals.
constexpr double kLeastDelayShare = 0.01;
constexpr double kLeastMisplacedShare = 0.02;
constexpr double kLeastSetUpShare = 0.002;

// The excess of the causes in some period.
struct KnownDelays {
  double all_ns = 0;
  double worst_ns = 0;
  double common_ns = 0;           // In ops that all members ran long.
  std::vector<double> own_ns;     // By node, in its ops,
  std::vector<double> paused_ns;  // and in pauses, which may have hit its work or its waiting.

  void add(const Source& source, Span span, double share) {
    if (span.empty()) return;
    const Tallies tallies = sum_span(source, span, Detail::without_chains).tallies;
    double ops_ns = 0;
    for (const OpTally& tally : tallies.ops) {
      const double excess_ns = share * static_cast<double>(tally.blame.excess_ns);
      all_ns += excess_ns;
      worst_ns = std::max(worst_ns, share * static_cast<double>(tally.blame.worst.excess_ns));
      ops_ns += tally.kind == CauseKind::op ? excess_ns : 0;
    }
    for (const auto& [node, blame] : tallies.nodes) {
      const double excess_ns = share * static_cast<double>(blame.excess_ns);
      const bool in_op = blame.worst.kind == CauseKind::op;
      ops_ns -= in_op ? excess_ns : 0;
      if (raw(node) < own_ns.size()) (in_op ? own_ns : paused_ns)[raw(node)] += excess_ns;
    }
    common_ns += std::max(ops_ns, 0.0);
  }
};

KnownDelays delays_in(const Source& source, std::size_t nodes, Period period) {
  KnownDelays delays{.own_ns = std::vector<double>(nodes), .paused_ns = std::vector<double>(nodes)};
  Span span = resolve(source, {}).settled;
  const auto add_edge = [&](const Record& record) {
    delays.add(
        source, {record.generation, record.generation + 1},
        Period{record.triggered_ns - record.duration_ns, record.triggered_ns}.share_in(period));
  };
  const std::optional<Record> first = first_saved_after(source, span, period.from_ns);
  if (!first) return delays;
  add_edge(*first);
  span.from = first->generation + 1;
  if (const std::optional<Record> last = first_saved_after(source, span, period.to_ns)) {
    add_edge(*last);
    span.end = last->generation;
  }
  delays.add(source, span, 1);
  return delays;
}

// A window of the totals, and the part of it that lies in the range.
struct EdgeWindow {
  Period whole;
  Period part;
  KnownDelays in_whole;
  KnownDelays in_part;

  [[nodiscard]] double misplaced_ns() const {
    const double share = whole.share_in(part);
    double most_ns = std::abs(share * in_whole.all_ns - in_part.all_ns);
    for (std::size_t node = 0; node < in_whole.own_ns.size(); ++node)
      most_ns = std::max(most_ns, std::abs(share * in_whole.own_ns[node] - in_part.own_ns[node]));
    return most_ns;
  }

  // While one node is delayed the others wait, on all their threads.
  [[nodiscard]] NodeTimes part_of(const NodeTimes& all, std::size_t node, bool member,
                                  double median_work_ns) const {
    const double threads =
        (all.work_ns + all.wait_ns) / static_cast<double>(std::max<Nanos>(all.covered_ns, 1));
    const double surplus_ns = all.work_ns - median_work_ns - in_whole.own_ns[node];
    const double at_work =
        std::clamp(surplus_ns / std::max(in_whole.paused_ns[node], 1.0), 0.0, 1.0);
    const auto delayed_work_ns = [&](const KnownDelays& delays) {
      return delays.own_ns[node] + at_work * delays.paused_ns[node] +
             (member ? delays.common_ns : 0);
    };
    const double delayed_off_ns = std::min(all.off_cpu_ns, delayed_work_ns(in_whole));
    const auto during = [&](const KnownDelays& delays) {
      const double work_ns = std::min(delayed_work_ns(delays), all.work_ns);
      return NodeTimes{work_ns, std::clamp(threads * delays.all_ns - work_ns, 0.0, all.wait_ns),
                       delayed_off_ns * work_ns / std::max(delayed_work_ns(in_whole), 1.0)};
    };
    NodeTimes calm{all.work_ns, all.wait_ns, all.off_cpu_ns};
    calm.add(during(in_whole), -1);
    const NodeTimes delayed = during(in_part);
    NodeTimes times{.covered_ns = std::min(part.length_ns(), all.covered_ns)};
    const double room_ns = threads * static_cast<double>(times.covered_ns);
    // In a pipeline, a cause can lie before its generation began.
    times.add(delayed, std::min(room_ns / std::max(delayed.work_ns + delayed.wait_ns, 1.0), 1.0));
    times.add(calm, std::min((room_ns - times.work_ns - times.wait_ns) /
                                 std::max(calm.work_ns + calm.wait_ns, 1.0),
                             1.0));
    return times;
  }
};

// The steps' part of the window in which the set-up ends. That is made of the ops that the next
// window does not have.
std::vector<NodeTimes> after_set_up(const RunTotals& totals, std::size_t nodes, Period whole,
                                    Period part) {
  std::unordered_set<std::uint64_t> of_loop;
  totals.each_of_nodes({{whole.to_ns, whole.to_ns + whole.length_ns() / 2}},
                       [&](const TotalsWindow& window) {
                         if (Period::of(window).share_in(whole) > 0.5) return;
                         for (const Label& op : window.ops) of_loop.insert(op.hash());
                       });
  std::vector<NodeTimes> outside(nodes);
  totals.each_of_nodes({whole}, [&](const TotalsWindow& window) {
    if (of_loop.empty() || Period::of(window).share_in(whole) <= 0.5) return;
    for (const OpTotals& row : window.rows) {
      if (raw(row.node) < nodes && !of_loop.contains(window.ops[row.op].hash()))
        outside[raw(row.node)].add(
            {static_cast<double>(row.work_ns), static_cast<double>(row.wait_ns)});
    }
  });
  std::vector<NodeTimes> times = node_times(totals, nodes, whole);
  const double share = whole.share_in(part);
  for (std::size_t node = 0; node < nodes; ++node) {
    NodeTimes all = std::exchange(times[node], {});
    const double all_ns = all.work_ns + all.wait_ns;
    const NodeTimes known{std::min(outside[node].work_ns, all.work_ns),
                          std::min(outside[node].wait_ns, all.wait_ns)};
    const double off_share = all.off_cpu_ns / std::max(all.work_ns, 1.0);
    all.add(known,
            -std::min((1 - share) * all_ns / std::max(known.work_ns + known.wait_ns, 1.0), 1.0));
    all.off_cpu_ns = off_share * all.work_ns;
    all.covered_ns = std::min(all.covered_ns, part.length_ns());
    times[node].add(all, share * all_ns / std::max(all.work_ns + all.wait_ns, 1.0));
  }
  return times;
}

}  // namespace

std::vector<NodeTimes> range_times(const Source& source, const RunTotals& totals, std::size_t nodes,
                                   Period period) {
  std::vector<Period> windows{totals.windows_around({period.from_ns, period.from_ns + 1}).first,
                              totals.windows_around({period.to_ns - 1, period.to_ns}).first};
  if (windows[0].to_ns > windows[1].from_ns) windows = {{windows[0].from_ns, windows[1].to_ns}};
  const Period recorded = period_of(source, resolve(source, {}).settled);
  std::vector<NodeTimes> times(nodes);
  Period rest = period;
  const auto range_ns = static_cast<double>(period.length_ns());
  for (const Period whole : windows) {
    const Period part = whole.within(period);
    if (part.length_ns() == 0) continue;
    if (part.length_ns() == whole.within(recorded).length_ns()) {
      const Nanos mixed_ns = std::min(part.length_ns(), part.from_ns - whole.from_ns);
      // Step logs in released stores give the answers that they gave.
      if (!source.derived || windows.size() == 1 ||
          static_cast<double>(mixed_ns) < kLeastSetUpShare * range_ns)
        continue;
      times = after_set_up(totals, nodes, whole, part);
      rest.from_ns = part.to_ns;
      continue;
    }
    const EdgeWindow edge{whole, part, delays_in(source, nodes, whole),
                          delays_in(source, nodes, part)};
    if (edge.in_whole.worst_ns < kLeastDelayShare * range_ns &&
        edge.misplaced_ns() < kLeastMisplacedShare * range_ns)
      continue;
    const std::vector<NodeTimes> all = node_times(totals, nodes, whole);
    std::vector<double> work_ns;
    std::ranges::transform(all, std::back_inserter(work_ns), &NodeTimes::work_ns);
    const double median_ns = lower_median(work_ns);
    for (std::size_t node = 0; node < nodes; ++node) {
      const bool member = source.log.info.members.contains(static_cast<NodeId>(node));
      times[node].add(edge.part_of(all[node], node, member, median_ns));
    }
    rest = part.from_ns == rest.from_ns ? Period{part.to_ns, rest.to_ns}
                                        : Period{rest.from_ns, part.from_ns};
  }
  if (rest.length_ns() == 0) return times;
  const std::vector<NodeTimes> inner = node_times(totals, nodes, rest);
  for (std::size_t node = 0; node < nodes; ++node) times[node].add(inner[node]);
  return times;
}

}  // namespace lastin::query
