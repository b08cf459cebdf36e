#include "query/costs/op_judge.h"

#include <cmath>
#include <map>

#include "query/read/spare_cores.h"

namespace lastin::query {
namespace {

// Among 4,096 healthy nodes and 128 slices, none is this many standard errors slow.
constexpr double kStandardErrors = 6;
// For the rest of the run, once a node is known to have been slow for some of it.
constexpr double kStandardErrorsOnceSlow = 3;
constexpr double kDeviationsInSpread = 1.5;
// For an op without a baseline, as a share of its time.
constexpr double kUnknownDeviation = 0.05;
// Clocks' rates differ by up to 0.1%, and a spread is known to 0.4%.
constexpr double kLeastSlowness = 0.004;
// A delay on the edge between two slices is in both.
constexpr std::size_t kFewestSlices = 4;
constexpr double kNearlyAllSurplus = 0.95;
constexpr double kLeastDrift = 0.1;
// An op's early time is the least of its first slices, since caches are cold in the very first.
constexpr std::size_t kEarlySlices = 2;

// What the nodes that ran the op in a slice did.
struct PeerTimes {
  double nodes = 0;
  double runs = 0;
  double mean_ns = 0;
  double median_ns = 0;
  double lower_median_ns = 0;  // Of two nodes, the quicker: mending the other would gain the gap.
  double deviation_ns = 0;     // Of one run.
  // What clearly quicker nodes take off the average. Where most nodes are slow, so is the median.
  double saved_ns = 0;

  // What is common to all nodes. A node is charged for its time beyond that.
  [[nodiscard]] double common_ns() const { return lower_median_ns - saved_ns; }
};

// That a node is slower than its peers.
struct Evidence {
  double excess_ns = 0;
  double variance = 0;
  double work_ns = 0;

  // The median is as uncertain as a node, but with few nodes it moves with this one.
  static Evidence of(double runs, double more_ns, const PeerTimes& peers) {
    const double weight = runs * (1 - 1 / peers.nodes);
    return {runs * more_ns, weight * peers.deviation_ns * peers.deviation_ns,
            weight * peers.median_ns};
  }
  void add(const Evidence& more) {
    *this = {excess_ns + more.excess_ns, variance + more.variance, work_ns + more.work_ns};
  }
  [[nodiscard]] bool enough(double standard_errors = kStandardErrors) const {
    return work_ns > 0 && excess_ns > kLeastSlowness * work_ns &&
           excess_ns > standard_errors * std::sqrt(variance);
  }
};

// Marks the run of slices with the clearest evidence, and then those on either side of it.
void mark_spells(std::span<const Evidence> slices, std::size_t from, std::size_t end,
                 std::vector<bool>& slow) {
  constexpr double kNearlyAll = 0.999;
  std::pair<std::size_t, std::size_t> best;
  double best_score = 0;
  for (std::size_t first = from; first < end; ++first) {
    Evidence sum;
    for (std::size_t last = first; last < end; ++last) {
      sum.add(slices[last]);
      // Most are far from the best, which shows without a root or a division.
      const double square = sum.excess_ns * sum.excess_ns;
      if (square < kNearlyAll * best_score * sum.work_ns || !sum.enough()) continue;
      const double score = square / sum.work_ns;
      if (score > best_score)
        std::tie(best_score, best) = std::pair(score, std::pair(first, last + 1));
    }
  }
  if (best_score == 0) return;
  for (std::size_t slice = best.first; slice < best.second; ++slice) slow[slice] = true;
  mark_spells(slices, from, best.first, slow);
  mark_spells(slices, best.second, end, slow);
}

class OpJudge {
 public:
  OpJudge(const OpTable& table, std::size_t nodes, const JudgedPath& path)
      : table_(table),
        nodes_(nodes),
        spans_(path.spans),
        shares_(path.shares),
        least_ns_(path.least_ns),
        charged_ns_(spans_.size()) {
    for (std::size_t slice = 0; slice < spans_.size(); ++slice) peers_.push_back(peers_in(slice));
  }

  OpVerdict judge(Standing& standing, const NodeSet* members) {
    OpVerdict verdict{.table = &table_, .slow = std::vector<bool>(table_.cells.size())};
    for (const PeerTimes& peers : peers_) {
      verdict.common_ns.push_back(peers.common_ns());
      verdict.median_ns.push_back(peers.lower_median_ns);
    }
    double& imbalance_ns = standing.imbalance_ns[table_.op.hash()];
    double& caused_ns = standing.caused_imbalance_ns[table_.op.hash()];
    std::vector<std::size_t> judged;
    for (std::size_t node = 0; node < nodes_; ++node) {
      bool on_path = false;
      for (std::size_t slice = 0; slice < peers_.size(); ++slice) {
        const RunSums& sums = at(slice, node);
        if (!has_run(sums)) continue;
        imbalance_ns += sums.path_runs * (sums.usual_ns() - peers_[slice].mean_ns);
        caused_ns += sums.path_runs * (sums.mean_ns() - sums.usual_ns());
        on_path = on_path || sums.path_runs > 0;
      }
      if (on_path || members == nullptr || members->contains(static_cast<NodeId>(node)))
        judged.push_back(node);
    }
    const std::vector<std::vector<bool>> all_slow = slow_slices(judged);
    for (const std::size_t node : judged) {
      const std::vector<bool>& slow = all_slow[node];
      keep(slowness_of(node, slow), standing.excesses);
      keep(usual_surplus_of(node), standing.in_all_runs);
      for (std::size_t slice = 0; slice < peers_.size(); ++slice)
        verdict.slow[slice * nodes_ + node] = slow[slice];
    }
    add_drift(standing);
    return verdict;
  }

 private:
  [[nodiscard]] const RunSums& at(std::size_t slice, std::size_t node) const {
    return table_.cells[slice * nodes_ + node];
  }

  [[nodiscard]] PeerTimes peers_in(std::size_t slice) const {
    PeerTimes peers;
    std::vector<double> usuals_ns;
    for (std::size_t node = 0; node < nodes_; ++node) {
      const RunSums& sums = table_.as_peer(slice * nodes_ + node);
      if (!has_run(sums)) continue;
      usuals_ns.push_back(sums.usual_ns());
      peers.runs += sums.runs;
      peers.mean_ns += sums.usual_ns();
    }
    if (usuals_ns.empty()) return peers;
    peers.nodes = static_cast<double>(usuals_ns.size());
    peers.mean_ns /= peers.nodes;
    const auto lower = usuals_ns.begin() + (std::ssize(usuals_ns) - 1) / 2;
    std::ranges::nth_element(usuals_ns, lower);
    peers.median_ns = peers.lower_median_ns = *lower;
    if (usuals_ns.size() % 2 == 0) {
      peers.median_ns = (*lower + *std::min_element(lower + 1, usuals_ns.end())) / 2;
    }
    peers.deviation_ns =
        table_.spread_weight > 0
            ? kDeviationsInSpread * table_.weighted_spread_ns / table_.spread_weight
            : kUnknownDeviation * peers.median_ns;
    for (std::size_t node = 0; node < nodes_; ++node) {
      const RunSums& sums = table_.as_peer(slice * nodes_ + node);
      if (!has_run(sums)) continue;
      const double less_ns = peers.lower_median_ns - sums.mean_ns();
      if (Evidence::of(sums.runs, less_ns, peers).enough()) peers.saved_ns += less_ns / peers.nodes;
    }
    return peers;
  }

  // The slices in which the node was slow: its spells, or all if it was so between them too.
  [[nodiscard]] std::vector<bool> slow_slices(std::size_t node) const {
    std::vector<Evidence> evidence(peers_.size());
    Evidence all;
    bool some = false;
    for (std::size_t slice = 0; slice < peers_.size(); ++slice) {
      const RunSums& sums = at(slice, node);
      const PeerTimes& peers = peers_[slice];
      if (!has_run(sums)) continue;
      evidence[slice] =
          Evidence::of(sums.runs, sums.usual_ns() - peers.median_ns + peers.saved_ns, peers);
      some = some || evidence[slice].enough();
      all.add(evidence[slice]);
    }
    std::vector<bool> slow(peers_.size());
    if (!some && !all.enough()) return slow;
    mark_spells(evidence, 0, evidence.size(), slow);
    Evidence between;
    for (std::size_t slice = 0; slice < slow.size(); ++slice) {
      if (!slow[slice]) between.add(evidence[slice]);
    }
    if (between.enough(kStandardErrorsOnceSlow)) slow.assign(slow.size(), true);
    return slow;
  }

  // By node.
  [[nodiscard]] std::vector<std::vector<bool>> slow_slices(
      std::span<const std::size_t> nodes) const {
    constexpr std::size_t kNodesForThread = 256;
    std::vector<std::vector<bool>> all(nodes_);
    const std::size_t parts = nodes.size() / kNodesForThread + 1;
    on_spare_cores(parts, [&](std::size_t part) {
      for (std::size_t i = part * nodes.size() / parts; i < (part + 1) * nodes.size() / parts; ++i)
        all[nodes[i]] = slow_slices(nodes[i]);
    });
    return all;
  }

  // By its median slice, which a few delays do not move, whether or not they were causes.
  [[nodiscard]] StandingExcess usual_surplus_of(std::size_t node) const {
    StandingExcess sum{table_.op, static_cast<NodeId>(node)};
    std::vector<double> surpluses_ns;
    Evidence all;
    double all_runs = 0;
    double beyond_ns = 0;
    for (std::size_t slice = 0; slice < peers_.size(); ++slice) {
      const RunSums& sums = at(slice, node);
      if (!has_run(sums) || spans_[slice].empty()) continue;
      const double all_ns = sums.surplus_ns + sums.further_runs * peers_[slice].lower_median_ns;
      surpluses_ns.push_back(all_ns / sums.runs);
      all_runs += sums.runs;
      sum.runs += sums.runs * shares_[slice];
      beyond_ns += all_ns * shares_[slice];
      all.add(Evidence::of(sums.runs, 0, peers_[slice]));
    }
    if (surpluses_ns.size() < kFewestSlices) return sum;
    const double surplus_ns = lower_median(surpluses_ns);
    all.excess_ns = all_runs * surplus_ns;
    if (!all.enough()) return sum;
    // Slices in which it was healthy can have most of the runs. But the sum is the less exact
    // figure, since others' delays move a slice's median node.
    if (beyond_ns < kNearlyAllSurplus * sum.runs * surplus_ns) sum.runs = beyond_ns / surplus_ns;
    sum.excess_ns = sum.runs * surplus_ns;
    return sum;
  }

  void add(StandingExcess& sum, std::size_t slice, double excess_ns, double runs) {
    if (excess_ns <= 0) return;
    const Span span = spans_[slice];
    sum.span = sum.runs == 0 ? span : Span{sum.span.from, std::max(sum.span.end, span.end)};
    sum.excess_ns += excess_ns;
    sum.runs += runs;
    sum.spells.push_back({span, excess_ns});
    charged_ns_[slice] += excess_ns;
  }

  StandingExcess slowness_of(std::size_t node, const std::vector<bool>& slow) {
    StandingExcess sum{table_.op, static_cast<NodeId>(node)};
    for (std::size_t slice = 0; slice < peers_.size(); ++slice) {
      const RunSums& sums = at(slice, node);
      if (slow[slice])
        add(sum, slice, slowness_ns(sums, peers_[slice].common_ns()), sums.path_runs);
    }
    return sum;
  }

  // An op with no usual time yet can be a cause with all of its length. What that leaves of its
  // runs is not what they took, so the causes stay in.
  [[nodiscard]] PeerTimes as_early(std::size_t slice) const {
    std::vector<double> means_ns;
    for (std::size_t node = 0; node < nodes_; ++node) {
      const RunSums& sums = table_.as_peer(slice * nodes_ + node);
      if (has_run(sums)) means_ns.push_back(sums.mean_ns());
    }
    PeerTimes early = peers_[slice];
    const double quickest_ns = std::ranges::min(means_ns);
    early.median_ns = std::max(early.median_ns, quickest_ns);
    early.lower_median_ns = std::max(early.lower_median_ns, quickest_ns);
    return early;
  }

  void add_drift(Standing& standing) {
    StandingExcess sum{.op = table_.op, .drift = true};
    std::map<std::size_t, double> in_causes_ns;  // By node.
    std::optional<PeerTimes> early;
    bool drifted = false;
    for (std::size_t slice = 0, seen = 0; slice < peers_.size(); ++slice) {
      const PeerTimes& now = peers_[slice];
      if (now.runs < 1 || now.runs < now.nodes / 2) continue;
      if (seen++ < kEarlySlices && (!early || as_early(slice).median_ns < early->median_ns))
        early = as_early(slice);
      const double more_ns = now.lower_median_ns - early->lower_median_ns;
      const double error_ns = now.deviation_ns * std::sqrt(1 / now.runs + 1 / early->runs);
      sum.ended = more_ns <= kLeastDrift / 2 * early->median_ns;
      if (more_ns <= kStandardErrors * error_ns) continue;
      drifted = drifted || more_ns > kLeastDrift * early->median_ns;
      double runs = 0;
      double path_ns = 0;
      double all_short_ns = 0;
      std::vector<std::pair<std::size_t, double>> shorts_ns;  // By node.
      for (std::size_t node = 0; node < nodes_; ++node) {
        const RunSums& sums = at(slice, node);
        if (sums.path_runs <= 0) continue;
        runs += sums.path_runs;
        path_ns += sums.path_ns;
        sum.node = static_cast<NodeId>(node);
        if (sums.caused_ns <= 0 || now.nodes < 2 || !has_run(sums)) continue;
        // Without its causes, its runs would have been quicker than its peers', in all and on the
        // path. So the causes hold that much of the drift.
        const double on_path_ns = std::clamp<double>(
            sums.path_runs * now.lower_median_ns - sums.path_ns, 0, sums.caused_ns);
        const double short_ns =
            std::clamp(sums.runs * (now.lower_median_ns - sums.usual_ns()), 0.0, on_path_ns);
        path_ns += short_ns;
        all_short_ns += short_ns;
        if (short_ns > 0) shorts_ns.emplace_back(node, short_ns);
      }
      sum.early_ns = early->lower_median_ns;
      // The op may have recovered in what a slice has beyond the range.
      sum.late_ns = std::max(now.lower_median_ns, shares_[slice] < 1 ? sum.late_ns : 0);
      if (now.nodes > 1) sum.scope = CauseScope::all;
      const double drift_ns =
          std::min(runs * more_ns, path_ns - runs * early->lower_median_ns - charged_ns_[slice]);
      add(sum, slice, drift_ns, runs);
      sum.caused_ns += runs * more_ns - std::max(drift_ns, 0.0);
      // Delays off the path lengthen the peers' runs too, early on as now. What that makes a node
      // short of is no drift, and stays in its causes.
      for (const auto& [node, short_ns] : shorts_ns)
        in_causes_ns[node] += short_ns * std::clamp(drift_ns / all_short_ns, 0.0, 1.0);
    }
    if (!drifted) return;
    keep(sum, standing.excesses);
    for (const auto& [node, time_ns] : in_causes_ns) {
      keep({.op = table_.op, .node = static_cast<NodeId>(node), .excess_ns = time_ns},
           standing.drift_in_causes);
    }
  }

  void keep(StandingExcess excess, std::vector<StandingExcess>& kept) const {
    if (excess.excess_ns > least_ns_) kept.push_back(std::move(excess));
  }

  const OpTable& table_;
  std::size_t nodes_;
  std::span<const Span> spans_;
  std::span<const double> shares_;
  double least_ns_;
  std::vector<PeerTimes> peers_;
  std::vector<double> charged_ns_;  // By slice.
};

}  // namespace

double slowness_ns(const RunSums& sums, double common_ns) {
  if (!has_run(sums)) return 0;
  return std::max(0.0, std::min(sums.runs * (sums.usual_ns() - common_ns),
                                sums.path_ns - sums.path_runs * common_ns));
}

OpVerdict judge_op(const OpTable& table, const JudgedPath& path, Standing& standing) {
  return OpJudge(table, table.cells.size() / path.spans.size(), path).judge(standing, path.members);
}

}  // namespace lastin::query
