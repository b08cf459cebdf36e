// What ops cost by running more often in a step than they did at first, as in a solver that needs
// more iterations. A step's causes have that only until it is the usual step.
#pragma once

#include <map>

#include "query/costs/standing_charges.h"
#include "record/path_shares.h"

namespace lastin::query {

class MoreRuns {
 public:
  MoreRuns() = default;
  explicit MoreRuns(const BarrierSums& steps);

  // `spell` has `scale` times as many steps as `at_first` is of. `skipped` of its numbers have
  // none.
  void add(const PathShares& at_first, double scale, PathShares now, Span spell,
           std::uint64_t skipped = 0);
  // What is not in `charged` yet. Each is drift of all nodes, and has its share of the calls that
  // came with the further runs.
  [[nodiscard]] std::vector<StandingExcess> beyond(std::span<const Charge> charged) const;

 private:
  std::vector<StandingExcess> further_;
  // By op: what its runs also grew by on the path. Nodes' totals mostly show that too, but they
  // include waits for a core, so a starved start hides it there.
  std::map<std::uint64_t, StandingExcess> longer_;
};

}  // namespace lastin::query
