#include "query/standing.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "query/shadow.h"

namespace lastin::query {
namespace {

// Pairs of a node and an op, times slices of time. Each takes 24 bytes.
constexpr std::size_t kMostCells = 2'000'000;
constexpr std::size_t kMostSlices = 128;
constexpr std::size_t kMostJudgedOps = 512;
// An op or an excess with less of the path's time is not worth a word.
constexpr double kLeastShare = 2e-4;

// Among 4,096 healthy nodes and 128 slices, none is this many standard errors slow.
constexpr double kStandardErrors = 6;
constexpr double kDeviationsInSpread = 1.5;
// For an op without a baseline, as a share of its time.
constexpr double kUnknownDeviation = 0.05;
// Clocks' rates differ by up to 0.1%, and a spread is known to 0.4%.
constexpr double kLeastSlowness = 0.004;
// A delay on the edge between two slices is in both.
constexpr std::size_t kFewestSlices = 4;
constexpr double kLeastDrift = 0.1;
// An op's early time is the least of its first slices, since caches are cold in the very first.
constexpr std::size_t kEarlySlices = 2;
constexpr Period kRunStart{0, 2 * kSecond};

// The run's first seconds, and then the period in equal parts, which nest with the windows.
class Slices {
 public:
  Slices(Period period, std::size_t most) {
    Nanos length_ns = kSecond;
    while (period.length_ns() / length_ns > static_cast<Nanos>(most)) length_ns *= 2;
    for (Nanos end_ns = period.from_ns / length_ns * length_ns; ends_.back() < period.to_ns;
         end_ns += length_ns) {
      if (end_ns > ends_.back()) ends_.push_back(end_ns);
    }
  }

  [[nodiscard]] std::size_t size() const { return ends_.size() - 1; }
  // Calls take(slice, share of the window) for those that it overlaps.
  void spread(const TotalsWindow& window, auto take) const {
    const Period period{window.from_ns, std::max(window.to_ns, window.from_ns + 1)};
    auto slice =
        static_cast<std::size_t>(std::ranges::upper_bound(ends_, period.from_ns) - ends_.begin()) -
        1;
    for (; slice < size() && ends_[slice] < period.to_ns; ++slice) {
      take(slice, static_cast<float>(period.share_in({ends_[slice], ends_[slice + 1]})));
    }
  }

 private:
  std::vector<Nanos> ends_{0, kRunStart.to_ns / 2, kRunStart.to_ns};
};

// One node's runs of one op in one slice.
struct RunSums {
  float runs = 0;
  float work_ns = 0;
  float surplus_ns = 0;  // Beyond as many runs of the median node.
  float path_runs = 0;
  float path_ns = 0;
  float caused_ns = 0;

  [[nodiscard]] double mean_ns() const { return work_ns / runs; }
  [[nodiscard]] double usual_ns() const { return std::max(work_ns - caused_ns, 0.0F) / runs; }
};

struct OpTable {
  Label op;
  std::vector<RunSums> cells;  // By slice, and then by node.
  double spread_weight = 0;
  double weighted_spread_ns = 0;
};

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
  [[nodiscard]] bool enough() const {
    return work_ns > 0 &&
           excess_ns > std::max(kStandardErrors * std::sqrt(variance), kLeastSlowness * work_ns);
  }
};

// A sliver of a window says nothing about a slice.
bool has_run(const RunSums& sums) { return sums.runs > 0.05; }

double lower_median(std::span<double> values) {
  const auto lower = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, lower);
  return *lower;
}

class OpJudge {
 public:
  OpJudge(const OpTable& table, std::size_t nodes, std::span<const Span> spans, double least_ns)
      : table_(table),
        nodes_(nodes),
        spans_(spans),
        least_ns_(least_ns),
        charged_ns_(spans.size()) {
    for (std::size_t slice = 0; slice < spans.size(); ++slice) peers_.push_back(peers_in(slice));
  }

  // Of the nodes that are never on the path, only `members`, or all if that is null.
  void judge(Standing& standing, std::vector<NodeLoad>& loads, const NodeSet* members) {
    double& imbalance_ns = standing.imbalance_ns[table_.op.hash()];
    double& caused_ns = standing.caused_imbalance_ns[table_.op.hash()];
    for (std::size_t node = 0; node < nodes_; ++node) {
      bool on_path = false;
      for (std::size_t slice = 0; slice < peers_.size(); ++slice) {
        const RunSums& sums = at(slice, node);
        if (!has_run(sums)) continue;
        imbalance_ns += sums.path_runs * (sums.usual_ns() - peers_[slice].mean_ns);
        caused_ns += sums.path_runs * (sums.mean_ns() - sums.usual_ns());
        on_path = on_path || sums.path_runs > 0;
      }
      if (!on_path && members != nullptr && !members->contains(static_cast<NodeId>(node))) continue;
      const bool slow = is_slow(node);
      if (slow) keep(slowness_of(node), standing.excesses);
      keep(usual_surplus_of(node), standing.in_all_runs);
      for (std::size_t slice = 0; slice < peers_.size(); ++slice)
        add_load(slice, node, slow, loads[slice * nodes_ + node]);
    }
    add_drift(standing);
  }

 private:
  [[nodiscard]] const RunSums& at(std::size_t slice, std::size_t node) const {
    return table_.cells[slice * nodes_ + node];
  }

  [[nodiscard]] PeerTimes peers_in(std::size_t slice) const {
    PeerTimes peers;
    std::vector<double> usuals_ns;
    for (std::size_t node = 0; node < nodes_; ++node) {
      const RunSums& sums = at(slice, node);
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
      const RunSums& sums = at(slice, node);
      if (!has_run(sums)) continue;
      const double less_ns = peers.lower_median_ns - sums.mean_ns();
      if (Evidence::of(sums.runs, less_ns, peers).enough()) peers.saved_ns += less_ns / peers.nodes;
    }
    return peers;
  }

  // In some slice, or over them all.
  [[nodiscard]] bool is_slow(std::size_t node) const {
    Evidence all;
    for (std::size_t slice = 0; slice < peers_.size(); ++slice) {
      const RunSums& sums = at(slice, node);
      const PeerTimes& peers = peers_[slice];
      if (!has_run(sums)) continue;
      const Evidence one =
          Evidence::of(sums.runs, sums.usual_ns() - peers.median_ns + peers.saved_ns, peers);
      if (one.enough()) return true;
      all.add(one);
    }
    return all.enough();
  }

  // By its median slice, which a few delays do not move, whether or not they were causes.
  [[nodiscard]] StandingExcess usual_surplus_of(std::size_t node) const {
    StandingExcess sum{table_.op, static_cast<NodeId>(node)};
    std::vector<double> surpluses_ns;
    Evidence all;
    for (std::size_t slice = 0; slice < peers_.size(); ++slice) {
      const RunSums& sums = at(slice, node);
      if (!has_run(sums) || spans_[slice].empty()) continue;
      surpluses_ns.push_back(sums.surplus_ns / sums.runs);
      sum.runs += sums.runs;
      all.add(Evidence::of(sums.runs, 0, peers_[slice]));
    }
    if (surpluses_ns.size() < kFewestSlices) return sum;
    all.excess_ns = sum.runs * lower_median(surpluses_ns);
    if (all.enough()) sum.excess_ns = all.excess_ns;
    return sum;
  }

  void add(StandingExcess& sum, std::size_t slice, double excess_ns, double runs) {
    if (excess_ns <= 0) return;
    const Span span = spans_[slice];
    sum.span = sum.runs == 0 ? span : Span{sum.span.from, std::max(sum.span.end, span.end)};
    sum.excess_ns += excess_ns;
    sum.runs += runs;
    charged_ns_[slice] += excess_ns;
  }

  // The lesser of what it needed beyond its peers in all its runs, and on the path. So neither a
  // delay off the path is charged, nor more jitter than its slowness could have exposed.
  [[nodiscard]] double slowness_ns(std::size_t slice, std::size_t node) const {
    const RunSums& sums = at(slice, node);
    if (!has_run(sums)) return 0;
    const double peer_ns = peers_[slice].common_ns();
    return std::max(0.0, std::min(sums.runs * (sums.usual_ns() - peer_ns),
                                  sums.path_ns - sums.path_runs * peer_ns));
  }

  StandingExcess slowness_of(std::size_t node) {
    StandingExcess sum{table_.op, static_cast<NodeId>(node)};
    for (std::size_t slice = 0; slice < peers_.size(); ++slice)
      add(sum, slice, slowness_ns(slice, node), at(slice, node).path_runs);
    return sum;
  }

  // The load has all of the node's work as its base so far. Jitter is taken out of that.
  void add_load(std::size_t slice, std::size_t node, bool slow, NodeLoad& load) const {
    const RunSums& sums = at(slice, node);
    if (!has_run(sums)) return;
    const double beyond_ns = sums.work_ns - sums.runs * peers_[slice].common_ns();
    const double charged_ns = sums.caused_ns + (slow ? slowness_ns(slice, node) : 0);
    load.base_ns -= beyond_ns;
    load.excess_ns += slow ? std::max(beyond_ns, charged_ns) : charged_ns;
    load.charged_ns += charged_ns;
    if (charged_ns <= load.most_charged_ns) return;
    load.most_charged_ns = charged_ns;
    load.runs = sums.runs;
    load.path_runs = sums.path_runs;
  }

  void add_drift(Standing& standing) {
    StandingExcess sum{.op = table_.op, .drift = true};
    std::map<std::size_t, double> in_causes_ns;  // By node.
    const PeerTimes* early = nullptr;
    bool drifted = false;
    for (std::size_t slice = 0, seen = 0; slice < peers_.size(); ++slice) {
      const PeerTimes& now = peers_[slice];
      if (now.runs < 1 || now.runs < now.nodes / 2) continue;
      if (seen++ < kEarlySlices && (early == nullptr || now.median_ns < early->median_ns))
        early = &now;
      const double more_ns = now.lower_median_ns - early->lower_median_ns;
      const double error_ns = now.deviation_ns * std::sqrt(1 / now.runs + 1 / early->runs);
      if (more_ns <= kStandardErrors * error_ns) continue;
      drifted = drifted || more_ns > kLeastDrift * early->median_ns;
      double runs = 0;
      double path_ns = 0;
      for (std::size_t node = 0; node < nodes_; ++node) {
        const RunSums& sums = at(slice, node);
        if (sums.path_runs <= 0) continue;
        runs += sums.path_runs;
        path_ns += sums.path_ns;
        sum.node = static_cast<NodeId>(node);
        if (sums.caused_ns <= 0 || now.nodes < 2 || !has_run(sums)) continue;
        // Without its causes, its runs on the path would have been quicker than its peers'. Both
        // figures are bounds: the op gets the higher, and the node is let off the lower.
        const double short_ns = std::clamp<double>(
            sums.path_runs * now.lower_median_ns - sums.path_ns, 0, sums.caused_ns);
        path_ns += short_ns;
        in_causes_ns[node] +=
            std::clamp(sums.runs * (now.lower_median_ns - sums.usual_ns()), 0.0, short_ns);
      }
      sum.early_ns = early->lower_median_ns;
      sum.late_ns = now.lower_median_ns;
      if (now.nodes > 1) sum.scope = CauseScope::all;
      add(sum, slice,
          std::min(runs * more_ns, path_ns - runs * early->lower_median_ns - charged_ns_[slice]),
          runs);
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
  double least_ns_;
  std::vector<PeerTimes> peers_;
  std::vector<double> charged_ns_;  // By slice.
};

using OpTables = std::unordered_map<std::uint64_t, OpTable>;

// Without cells, for the ops with most time on the paths.
OpTables tables_for(std::span<const CriticalPath> paths, std::size_t most) {
  std::unordered_map<std::uint64_t, std::pair<double, Label>> shares;
  for (const CriticalPath& path : paths) {
    const auto elapsed_ns = static_cast<double>(std::max<Nanos>(path.period().length_ns(), 1));
    path.each_window([&](const TotalsWindow& window) {
      std::vector<double> times_ns(window.ops.size());
      for (const PathTotals& row : window.path->rows) {
        times_ns[row.op] += static_cast<double>(row.path_ns + row.caused_ns);
      }
      for (std::size_t op = 0; op < window.ops.size(); ++op) {
        if (window.path->kinds[op] != PathKind::op) continue;
        auto& [share, label] = shares[window.ops[op].hash()];
        share += times_ns[op] / elapsed_ns;
        label = window.ops[op];
      }
    });
  }
  std::vector<std::pair<double, Label>> ranked;
  for (auto& [hash, op] : shares) {
    if (op.first >= kLeastShare) ranked.push_back(std::move(op));
  }
  std::ranges::sort(ranked, std::greater(), [](const auto& op) { return op.first; });
  ranked.resize(std::min(ranked.size(), most));
  OpTables tables;
  for (const auto& [share, op] : ranked) tables[op.hash()].op = op;
  return tables;
}

// Calls add(cell, row, share) for each of the rows that has a table, in each slice of its window.
template <class Row>
void add_rows(OpTables& tables, const Slices& slices, const TotalsWindow& window,
              const std::vector<Row>& rows, auto add) {
  std::vector<OpTable*> of_op;
  for (std::size_t op = 0; op < window.ops.size(); ++op) {
    const auto found = tables.find(window.ops[op].hash());
    const bool judged =
        found != tables.end() && (!window.path || window.path->kinds[op] == PathKind::op);
    of_op.push_back(judged ? &found->second : nullptr);
  }
  slices.spread(window, [&](std::size_t slice, float share) {
    for (const Row& row : rows) {
      OpTable* const table = of_op[row.op];
      if (table == nullptr) continue;
      const std::size_t nodes = table->cells.size() / slices.size();
      if (raw(row.node) < nodes)
        add(*table, table->cells[slice * nodes + raw(row.node)], row, share);
    }
  });
}

void note_surplus(OpTable& table, std::size_t nodes) {
  std::vector<double> means_ns;
  for (std::size_t first = 0; first < table.cells.size(); first += nodes) {
    const std::span slice = std::span(table.cells).subspan(first, nodes);
    means_ns.clear();
    for (const RunSums& sums : slice) {
      if (has_run(sums)) means_ns.push_back(sums.mean_ns());
    }
    if (means_ns.empty()) continue;
    const double peer_ns = lower_median(means_ns);
    for (RunSums& sums : slice)
      sums.surplus_ns = static_cast<float>(sums.work_ns - sums.runs * peer_ns);
  }
}

// One node's slices that a window of the path covers, and its causes' share of each by time.
using CauseShares = std::vector<std::pair<RunSums*, float>>;

// The causes really lie where the node took longer than its peers. Left in other slices, they would
// make it seem too quick there, and slow where they happened.
void move_misplaced(const CauseShares& shares) {
  const auto room_ns = [](const RunSums* sums) { return sums->surplus_ns - sums->caused_ns; };
  for (const auto& [from, share_ns] : shares) {
    float misplaced_ns = std::min(share_ns, -room_ns(from));
    for (const auto& [to, unused] : shares) {
      const float moved_ns = std::max(std::min(misplaced_ns, room_ns(to)), 0.0F);
      from->caused_ns -= moved_ns;
      to->caused_ns += moved_ns;
      misplaced_ns -= moved_ns;
    }
  }
}

// Replaces the path in the tables, and returns the generations of each slice.
std::vector<Span> add_path(OpTables& tables, const Slices& slices, const CriticalPath& path) {
  for (auto& [hash, table] : tables) {
    for (RunSums& sums : table.cells) sums = {sums.runs, sums.work_ns, sums.surplus_ns};
  }
  std::vector<Span> spans(slices.size());
  std::vector<CauseShares> all_shares;
  path.each_window([&](const TotalsWindow& window) {
    const Span span{window.path->first, window.path->first + window.path->generations};
    slices.spread(window, [&](std::size_t slice, float /*share*/) {
      Span& known = spans[slice];
      known = known.empty() ? span
                            : Span{std::min(known.from, span.from), std::max(known.end, span.end)};
    });
    std::map<const PathTotals*, CauseShares> of_rows;
    add_rows(tables, slices, window, window.path->rows,
             [&](OpTable& /*table*/, RunSums& sums, const PathTotals& row, float share) {
               sums.path_runs += share * static_cast<float>(row.runs);
               sums.path_ns += share * static_cast<float>(row.path_ns);
               const float caused_ns = share * static_cast<float>(row.caused_ns);
               sums.caused_ns += caused_ns;
               if (caused_ns > 0 && share < 1) of_rows[&row].emplace_back(&sums, caused_ns);
             });
    for (auto& [row, shares] : of_rows) all_shares.push_back(std::move(shares));
  });
  std::ranges::for_each(all_shares, move_misplaced);
  return spans;
}

// `loads` are by slice, and then by node. A node outside the barrier is nobody's rival.
std::vector<double> sum_shadows(std::span<NodeLoad> loads, std::size_t nodes,
                                const NodeSet& members) {
  std::vector<double> sums_ns(nodes);
  for (; !loads.empty(); loads = loads.subspan(nodes)) {
    for (std::size_t node = 0; node < nodes; ++node) {
      if (!members.contains(static_cast<NodeId>(node))) loads[node].base_ns = 0;
    }
    std::ranges::transform(sums_ns, shadows_ns(loads.first(nodes)), sums_ns.begin(), std::plus());
  }
  return sums_ns;
}

}  // namespace

void find_standing(const RunTotals& totals, std::span<const CriticalPath> paths,
                   const std::function<void(std::size_t, Standing)>& take) {
  if (paths.empty() || !totals.has_nodes()) return;
  Period period = paths.front().period();
  for (const CriticalPath& path : paths) {
    period = {std::min(period.from_ns, path.period().from_ns),
              std::max(period.to_ns, path.period().to_ns)};
  }
  const std::size_t nodes = std::clamp(paths.front().source().run->nodes, 1U, kMaxNodes);
  OpTables tables =
      tables_for(paths, std::clamp<std::size_t>(kMostCells / 4 / nodes, 4, kMostJudgedOps));
  if (tables.empty()) return;
  const Slices slices(period,
                      std::clamp<std::size_t>(kMostCells / nodes / tables.size(), 1, kMostSlices));
  for (auto& [hash, table] : tables) table.cells.resize(slices.size() * nodes);
  std::vector<NodeLoad> all_work(slices.size() * nodes);
  totals.each_of_nodes({kRunStart, period}, [&](const TotalsWindow& window) {
    slices.spread(window, [&](std::size_t slice, float share) {
      for (const OpTotals& row : window.rows) {
        if (raw(row.node) < nodes)
          all_work[slice * nodes + raw(row.node)].base_ns +=
              share * static_cast<float>(row.work_ns);
      }
    });
    add_rows(tables, slices, window, window.rows,
             [&](OpTable& table, RunSums& sums, const OpTotals& row, float share) {
               const float runs = share * static_cast<float>(row.runs);
               sums.runs += runs;
               sums.work_ns += share * static_cast<float>(row.work_ns);
               if (const std::optional<Nanos>& spread_ns = window.spreads_ns[row.op]) {
                 table.spread_weight += runs;
                 table.weighted_spread_ns += runs * static_cast<double>(*spread_ns);
               }
             });
  });
  for (auto& [hash, table] : tables) note_surplus(table, nodes);
  for (std::size_t i = 0; i < paths.size(); ++i) {
    const std::vector<Span> spans = add_path(tables, slices, paths[i]);
    const double least_ns = kLeastShare * static_cast<double>(paths[i].period().length_ns());
    std::vector<NodeLoad> loads = all_work;
    const NodeSet& members = paths[i].source().log.info.members;
    Standing found;
    for (const auto& [hash, table] : tables)
      OpJudge(table, nodes, spans, least_ns).judge(found, loads, i == 0 ? nullptr : &members);
    found.shadows_ns = sum_shadows(loads, nodes, members);
    take(i, std::move(found));
  }
}

}  // namespace lastin::query
