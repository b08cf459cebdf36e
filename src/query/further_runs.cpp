#include "query/further_runs.h"

#include <cmath>

namespace lastin::query {
namespace {

// Windows cut steps in two, and nodes can be a few steps apart when the totals begin and end.
constexpr double kStepsOfSlack = 3;
constexpr double kRunsOfSlack = 0.1;

// Of the nodes that ran the op in one slice.
struct MedianNode {
  double runs = 0;
  double work_ns = 0;    // In all ops.
  double path_runs = 0;  // Of all those nodes.
};

MedianNode median_node(std::span<const RunSums> cells, std::span<const double> work_ns) {
  std::vector<double> runs;
  std::vector<double> works_ns;
  double path_runs = 0;
  for (std::size_t node = 0; node < cells.size(); ++node) {
    if (!has_run(cells[node])) continue;
    runs.push_back(cells[node].runs);
    works_ns.push_back(work_ns[node]);
    path_runs += cells[node].path_runs;
  }
  if (runs.empty()) return {};
  return {lower_median(runs), lower_median(works_ns), path_runs};
}

// One node's, over all slices.
struct RunCounts {
  double generations = 0;
  double runs = 0;
  double work_ns = 0;
  double peers_runs = 0;
  double above_runs = 0;  // Beyond those, in the slices in which it had more.
  double own_path_runs = 0;
  double path_runs = 0;
  double more_work_ns = 0;  // In all ops.

  // How much of `above_runs` kept it busy for longer than its peers.
  [[nodiscard]] double further_share() const {
    if (own_path_runs <= 0 ||
        runs - peers_runs <= kStepsOfSlack * std::max(runs / generations, 1.0))
      return 0;
    // Its workers take the runs in rounds, and only a further round costs time.
    const double workers = std::max(std::ceil(runs / path_runs - kRunsOfSlack), 1.0);
    const auto rounds = [&](double all) {
      return std::ceil(all / generations / workers - kRunsOfSlack);
    };
    const double further = workers == 1
                               ? runs - peers_runs
                               : runs * (1 - rounds(peers_runs) / std::max(rounds(runs), 1.0));
    if (workers > 1 && rounds(peers_runs) < 1) return 0;
    // A quick node takes more from a shared queue, and another may have more of other ops.
    return std::clamp(std::min(further, more_work_ns * runs / work_ns) / above_runs, 0.0, 1.0);
  }
};

}  // namespace

void fold_further_runs(OpTable& table, std::span<const Span> spans,
                       std::span<const double> work_ns) {
  const std::size_t nodes = table.cells.size() / spans.size();
  std::vector<MedianNode> medians;
  for (std::size_t first = 0; first < table.cells.size(); first += nodes) {
    medians.push_back(
        median_node(std::span(table.cells).subspan(first, nodes), work_ns.subspan(first, nodes)));
  }
  std::vector<RunCounts> counts(nodes);
  for (std::size_t cell = 0; cell < table.cells.size(); ++cell) {
    const RunSums& sums = table.cells[cell];
    const MedianNode& median = medians[cell / nodes];
    if (!has_run(sums) || spans[cell / nodes].empty()) continue;
    RunCounts& all = counts[cell % nodes];
    all.generations += static_cast<double>(spans[cell / nodes].size());
    all.runs += sums.runs;
    all.work_ns += sums.work_ns;
    all.peers_runs += median.runs;
    all.above_runs += std::max(sums.runs - median.runs, 0.0);
    all.own_path_runs += sums.path_runs;
    all.path_runs += median.path_runs;
    all.more_work_ns += work_ns[cell] - median.work_ns;
  }
  std::vector<double> shares;
  std::ranges::transform(counts, std::back_inserter(shares), &RunCounts::further_share);
  for (std::size_t cell = 0; cell < table.cells.size(); ++cell) {
    RunSums& sums = table.cells[cell];
    const double further = shares[cell % nodes] * (sums.runs - medians[cell / nodes].runs);
    if (further <= 0) continue;
    sums.further_runs = static_cast<float>(further);
    sums.path_runs *= 1 - sums.further_runs / sums.runs;
    sums.runs -= sums.further_runs;
  }
}

}  // namespace lastin::query
