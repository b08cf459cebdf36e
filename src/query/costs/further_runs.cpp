#include "query/costs/further_runs.h"

#include <cmath>

namespace lastin::query {
namespace {

// Windows cut steps in two, and nodes can be a few steps apart when the totals begin and end.
constexpr double kStepsOfSlack = 3;
constexpr double kRunsOfSlack = 0.1;

// Of one op in one slice.
struct MedianNode {
  double runs = 0;  // Of the nodes that ran it.
  double run_ns = 0;
  bool most_ran = false;
  double path_runs = 0;  // Of all nodes.
};

MedianNode median_node(std::span<const RunSums> cells) {
  std::vector<double> runs;
  std::vector<double> runs_ns;
  double path_runs = 0;
  for (const RunSums& sums : cells) {
    if (!has_run(sums)) continue;
    runs.push_back(sums.runs);
    runs_ns.push_back(sums.mean_ns());
    path_runs += sums.path_runs;
  }
  if (runs.empty()) return {};
  return {lower_median(runs), lower_median(runs_ns), 2 * runs.size() >= cells.size(), path_runs};
}

// One node's runs of one op, over all slices.
struct RunCounts {
  double generations = 0;
  double runs = 0;
  double peers_runs = 0;
  double above_runs = 0;  // Beyond those, in the slices in which it had more.
  double own_path_runs = 0;
  double path_runs = 0;
  // What the difference in runs adds to its work. A quick node that takes more from a shared queue
  // has none.
  double more_ns = 0;

  void add(const RunSums& sums, const MedianNode& median, Span span) {
    if (span.empty() || (!has_run(sums) && !median.most_ran)) return;
    generations += static_cast<double>(span.size());
    runs += sums.runs;
    peers_runs += median.runs;
    above_runs += std::max(sums.runs - median.runs, 0.0);
    own_path_runs += sums.path_runs;
    path_runs += median.path_runs;
    more_ns +=
        std::min<double>(sums.runs * median.run_ns, sums.work_ns) - median.runs * median.run_ns;
  }

  // How many of its runs kept it busy for longer than its peers.
  [[nodiscard]] double further_runs() const {
    if (own_path_runs <= 0 || more_ns <= 0 ||
        runs - peers_runs <= kStepsOfSlack * std::max(runs / generations, 1.0))
      return 0;
    // Its workers take the runs in rounds, and only a further round costs time.
    const double workers = std::ceil(runs / path_runs - kRunsOfSlack);
    if (workers <= 1) return runs - peers_runs;
    const auto rounds = [&](double all) {
      return std::max(std::ceil(all / generations / workers - kRunsOfSlack), 1.0);
    };
    return runs * (1 - rounds(peers_runs) / rounds(runs));
  }
};

struct CountedOp {
  std::vector<MedianNode> medians;  // By slice.
  std::vector<RunCounts> counts;    // By node.
};

// A step that a slice's end divides gives some nodes a run more there, and the others in the next.
// Against the lower median both count, so what the median node has beyond it is nobody's surplus.
void even_out(std::span<RunCounts> counts) {
  std::vector<double> more_runs;
  std::vector<double> more_ns;
  for (const RunCounts& one : counts) {
    if (one.runs <= 0) continue;
    more_runs.push_back(one.runs - one.peers_runs);
    more_ns.push_back(one.more_ns);
  }
  if (more_runs.empty()) return;
  const double usual_runs = std::max(lower_median(more_runs), 0.0);
  const double usual_ns = std::max(lower_median(more_ns), 0.0);
  for (RunCounts& one : counts) {
    if (one.runs <= 0) continue;
    one.peers_runs += usual_runs;
    one.more_ns -= usual_ns;
  }
}

CountedOp count_runs(const OpTable& table, std::span<const Span> spans) {
  const std::size_t nodes = table.cells.size() / spans.size();
  CountedOp op{.counts = std::vector<RunCounts>(nodes)};
  for (std::size_t slice = 0; slice < spans.size(); ++slice) {
    const auto cells = std::span(table.cells).subspan(slice * nodes, nodes);
    op.medians.push_back(median_node(cells));
    for (std::size_t node = 0; node < nodes; ++node)
      op.counts[node].add(cells[node], op.medians.back(), spans[slice]);
  }
  even_out(op.counts);
  return op;
}

// By node: how much of the time of its further runs is not made up for in other ops, from 0 to 1.
std::vector<double> unmatched_shares(std::span<OpTable* const> tables, std::span<const Span> spans,
                                     std::span<const double> work_ns) {
  const std::size_t nodes = work_ns.size() / spans.size();
  std::vector<double> more_ns(nodes);
  std::vector<double> less_ns(nodes);
  std::vector<double> other_ns(nodes);  // In ops that have no table.
  for (std::size_t cell = 0; cell < work_ns.size(); ++cell) {
    if (spans[cell / nodes].empty()) continue;
    other_ns[cell % nodes] += work_ns[cell];
    for (const OpTable* table : tables) other_ns[cell % nodes] -= table->cells[cell].work_ns;
  }
  for (const OpTable* table : tables) {
    const CountedOp op = count_runs(*table, spans);
    for (std::size_t node = 0; node < nodes; ++node) {
      more_ns[node] += std::max(op.counts[node].more_ns, 0.0);
      less_ns[node] += std::max(-op.counts[node].more_ns, 0.0);
    }
  }
  std::vector<double> shares = other_ns;
  const double peers_other_ns = lower_median(shares);
  for (std::size_t node = 0; node < nodes; ++node) {
    const double spared_ns = less_ns[node] + std::max(peers_other_ns - other_ns[node], 0.0);
    shares[node] = std::max(1 - spared_ns / std::max(more_ns[node], 1.0), 0.0);
  }
  return shares;
}

}  // namespace

void fold_further_runs(std::span<OpTable* const> tables, std::span<const Span> spans,
                       std::span<const double> work_ns, const std::function<bool()>& are_peers) {
  std::vector<double> unmatched;
  for (OpTable* table : tables) {
    const CountedOp op = count_runs(*table, spans);
    const std::size_t nodes = op.counts.size();
    for (std::size_t node = 0; node < nodes; ++node) {
      const double further = op.counts[node].further_runs();
      if (further <= 0) continue;
      if (!are_peers()) return;
      if (unmatched.empty()) unmatched = unmatched_shares(tables, spans, work_ns);
      const double share = unmatched[node] * std::min(further / op.counts[node].above_runs, 1.0);
      for (std::size_t slice = 0; slice < spans.size(); ++slice) {
        RunSums& sums = table->cells[slice * nodes + node];
        sums.further_runs =
            static_cast<float>(share * std::max(sums.runs - op.medians[slice].runs, 0.0));
        if (sums.further_runs <= 0) continue;
        sums.path_runs *= 1 - sums.further_runs / sums.runs;
        sums.runs -= sums.further_runs;
      }
    }
  }
}

}  // namespace lastin::query
