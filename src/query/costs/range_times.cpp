#include "query/costs/range_times.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "query/costs/op_judge.h"
#include "query/read/sweep.h"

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

double busy_ns(const NodeTimes& times) { return times.work_ns + times.wait_ns; }

// How long the period's first step waited for other components, whose set-up may last longer.
double first_wait_ns(const Source& source, Period period) {
  const std::optional<Record> step =
      first_saved_after(source, resolve(source, {}).settled, period.from_ns);
  if (!step) return 0;
  Nanos others_ns = 0;
  const auto add = [&](const Record& record) {
    if (record.chains.empty()) return;
    for (const Link& link : record.chains.front().links) {
      if (!source.log.info.members.contains(link.node))
        others_ns = add_times(others_ns, add_times(link.duration_ns, link.wait_ns));
    }
    others_ns = std::min(others_ns, record.duration_ns - record.usual_ns.value_or(0));
  };
  Sweep{.level = kEntriesOnly, .detail = Detail::with_chains, .saved = add}.run(
      source, {step->generation, step->generation + 1});
  return static_cast<double>(others_ns);
}

// Released stores have none, and give the answers that they gave.
bool has_facts(const Source& source) {
  if (source.derived || !source.run->mpi) return source.run->mpi;
  std::string doubt;
  if (!source.reader->facts(source.run->id).at_least(doubt).empty()) return true;
  if (!doubt.empty()) throw Unsure(doubt);
  return false;
}

// The window in which the set-up ends, or the steps do, or both. A communicator's generations count
// as steps here.
class LoopEdge {
 public:
  // `inner` is beside it, among the steps. It is empty if they all lie in this window.
  LoopEdge(const Source& source, const RunTotals& totals, std::size_t nodes, Period whole,
           Period part, Period inner)
      : part_(part),
        members_(source.log.info.members),
        first_wait_ns_(part.from_ns > whole.from_ns ? first_wait_ns(source, part) : 0),
        all_(node_times(totals, nodes, whole)),
        usual_(nodes),
        outside_(nodes),
        delays_(delays_in(source, nodes, part)) {
    const auto times_of = [](const OpTotals& row) {
      return NodeTimes{static_cast<double>(row.work_ns), static_cast<double>(row.wait_ns)};
    };
    std::unordered_set<std::uint64_t> of_loop;
    totals.each_of_nodes({inner}, [&](const TotalsWindow& window) {
      if (inner.length_ns() == 0 || Period::of(window).share_in(whole) > 0.5) return;
      for (const Label& op : window.ops) of_loop.insert(op.hash());
      for (const OpTotals& row : window.rows) {
        if (raw(row.node) < nodes) usual_[raw(row.node)].add(times_of(row));
      }
    });
    totals.each_of_nodes({whole}, [&](const TotalsWindow& window) {
      if (of_loop.empty() || Period::of(window).share_in(whole) <= 0.5) return;
      for (const OpTotals& row : window.rows) {
        if (raw(row.node) < nodes && !of_loop.contains(window.ops[row.op].hash()))
          outside_[raw(row.node)].add(times_of(row));
      }
    });
    for (const NodeId member : members_.nodes()) {
      if (raw(member) < nodes) set_up_ns_ = std::max(set_up_ns_, busy_ns(outside_[raw(member)]));
    }
    set_up_ns_ = std::min(set_up_ns_, static_cast<double>(part.from_ns - whole.from_ns));
  }

  // Adds the steps' part of it. A rank always works or waits, so that part also makes up for what
  // the times lack: a run that was under way as the window began.
  void add_to(std::vector<NodeTimes>& times) const {
    for (std::size_t node = 0; node < times.size(); ++node) {
      NodeTimes& sum = times[node];
      sum.add({.covered_ns = std::min(all_[node].covered_ns, part_.length_ns())});
      sum.add(part_of(node, std::clamp(static_cast<double>(sum.covered_ns) - busy_ns(sum), 0.0,
                                       std::max(busy_ns(all_[node]), 0.0))));
    }
  }

 private:
  // The ops that the loop lacks are taken out first. The loop's own ops can run outside the steps
  // too, and then wait for another's set-up. So the rest counts in proportion only as far as the
  // steps' usual waiting and their known delays explain that.
  [[nodiscard]] NodeTimes part_of(std::size_t node, double part_ns) const {
    NodeTimes rest = all_[node];
    const NodeTimes known{std::min(outside_[node].work_ns, rest.work_ns),
                          std::min(outside_[node].wait_ns, rest.wait_ns)};
    const double off_share = rest.off_cpu_ns / std::max(rest.work_ns, 1.0);
    const double outside_ns = std::max(set_up_ns_, busy_ns(rest) - part_ns);
    // The op that leads into the loop ends inside the first step.
    const double kept_ns = std::max(busy_ns(known) - outside_ns, 0.0);
    const double kept_wait_ns = std::max(
        kept_ns * known.wait_ns / std::max(busy_ns(known), 1.0),
        members_.contains(static_cast<NodeId>(node)) ? std::min(first_wait_ns_, known.wait_ns) : 0);
    rest.add(known, -1);
    rest.add({std::max(kept_ns - kept_wait_ns, 0.0), kept_wait_ns});
    double wait_ns = part_ns * rest.wait_ns / std::max(busy_ns(rest), 1.0);
    if (const NodeTimes& usual = usual_[node]; busy_ns(usual) > 0) {
      const double explained_ns = part_ns * usual.wait_ns / busy_ns(usual) + delays_.all_ns -
                                  delays_.own_ns[node] + kept_wait_ns;
      wait_ns = std::min(wait_ns, std::max(explained_ns, part_ns - rest.work_ns));
    }
    return {part_ns - wait_ns, wait_ns, off_share * (part_ns - wait_ns)};
  }

  Period part_;
  NodeSet members_;
  double first_wait_ns_;
  double set_up_ns_ = 0;            // At least. The time in MPI_Init is in no totals.
  std::vector<NodeTimes> all_;      // By node: in the whole window,
  std::vector<NodeTimes> usual_;    // in the inner one,
  std::vector<NodeTimes> outside_;  // and in the ops which that does not have.
  KnownDelays delays_;
};

}  // namespace

std::vector<NodeTimes> range_times(const Source& source, const RunTotals& totals, std::size_t nodes,
                                   Period period) {
  std::vector<Period> windows{totals.booked_with(period.from_ns),
                              totals.booked_with(period.to_ns - 1)};
  if (windows[0].to_ns > windows[1].from_ns) windows = {{windows[0].from_ns, windows[1].to_ns}};
  const Period recorded = period_of(source, resolve(source, {}).settled);
  std::vector<NodeTimes> times(nodes);
  Period rest = period;
  std::optional<LoopEdge> last;
  const auto range_ns = static_cast<double>(period.length_ns());
  for (const Period whole : windows) {
    const Period part = whole.within(period);
    if (part.length_ns() == 0) continue;
    if (part.length_ns() >= whole.within(recorded).length_ns()) {
      const Nanos mixed_ns = whole.length_ns() - part.length_ns();
      if (static_cast<double>(mixed_ns) < kLeastSetUpShare * range_ns || !has_facts(source))
        continue;
      const Nanos reach_ns = windows.size() == 1 ? 0 : std::max(whole.length_ns(), kSecond) / 2;
      if (part.from_ns > whole.from_ns) {
        LoopEdge(source, totals, nodes, whole, part, {whole.to_ns, whole.to_ns + reach_ns})
            .add_to(times);
        rest.from_ns = part.to_ns;
      } else {
        last.emplace(source, totals, nodes, whole, part,
                     Period{whole.from_ns - reach_ns, whole.from_ns});
        rest.to_ns = part.from_ns;
      }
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
  if (rest.length_ns() > 0) {
    const std::vector<NodeTimes> inner = node_times(totals, nodes, rest);
    for (std::size_t node = 0; node < nodes; ++node) times[node].add(inner[node]);
  }
  if (last) last->add_to(times);
  return times;
}

}  // namespace lastin::query
