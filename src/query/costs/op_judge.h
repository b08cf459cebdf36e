// Judges one op's totals for standing.h: which nodes are slow at it, and whether it drifts.
#pragma once

#include <algorithm>

#include "query/costs/standing.h"

namespace lastin::query {

// One node's runs of one op in one slice.
struct RunSums {
  float runs = 0;
  float work_ns = 0;
  float wait_ns = 0;
  float surplus_ns = 0;  // Beyond as many runs of the median node.
  float path_runs = 0;
  float path_ns = 0;
  float caused_ns = 0;
  float further_runs = 0;  // Not among `runs`, though their time is: see further_runs.h.

  [[nodiscard]] double mean_ns() const { return work_ns / runs; }
  [[nodiscard]] double usual_ns() const { return std::max(work_ns - caused_ns, 0.0F) / runs; }
};

struct OpTable {
  Label op;
  std::vector<RunSums> cells;  // By slice, and then by node.
  // Likewise, or empty: of nodes that do the same work in several ops. They serve only as peers.
  std::vector<RunSums> like_cells;
  double spread_weight = 0;
  double weighted_spread_ns = 0;
  bool ran_at_start = false;

  [[nodiscard]] const RunSums& as_peer(std::size_t cell) const {
    return cells[cell].runs > 0 || like_cells.empty() ? cells[cell] : like_cells[cell];
  }
};

// A sliver of a window says nothing about a slice.
inline bool has_run(const RunSums& sums) { return sums.runs > 0.05; }

inline double lower_median(std::span<double> values) {
  const auto lower = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, lower);
  return *lower;
}

struct JudgedPath {
  std::span<const Span> spans;  // The generations of each slice.
  double least_ns = 0;          // A lesser excess is left out.
  // Of the nodes that are never on the path only these are judged, or all if it is null.
  const NodeSet* members = nullptr;
  std::span<const double> shares;  // How much of each slice's totals is within its time.
};

// How the nodes' runs of an op compare with their peers'.
struct OpVerdict {
  const OpTable* table = nullptr;
  std::vector<double> common_ns;  // By slice: what a run takes on all nodes,
  std::vector<double> median_ns;  // and on the median one, which can be more.
  std::vector<bool> slow;         // By cell: whether the node was clearly slower than that.
};

// The lesser of what a node needed beyond its peers in all its runs, and on the path. So neither a
// delay off the path is charged, nor more jitter than its slowness could have exposed.
double slowness_ns(const RunSums& sums, double common_ns);

// Adds to `standing`.
OpVerdict judge_op(const OpTable& table, const JudgedPath& path, Standing& standing);

}  // namespace lastin::query
