// Finds the excess on a critical path that no single run shows: a node that usually needs more for
// an op than its peers do at the same time, and an op that needs more than it did at the start.
// The nodes' totals tell who is slow, and the path tells what that cost.
#pragma once

#include "query/totals/windows.h"

namespace lastin::query {

struct Spell {
  Span span;
  double excess_ns = 0;
};

// Of one op.
struct StandingExcess {
  Label op;
  NodeId node{};
  CauseScope scope = CauseScope::node;
  bool drift = false;  // It is beyond what the op took at first, and not beyond the peers.
  double excess_ns = 0;
  double runs = 0;  // That it is the sum of.
  Span span;        // The generations in which it showed, roughly.
  // For drift: what a run took at first, and when it was last seen to be slower.
  double early_ns = 0;
  double late_ns = 0;
  bool ended = false;               // By the end it took as long as at first again.
  std::vector<Spell> spells;        // The parts of `span` in which it showed.
  double caused_ns = 0;             // Further drift, which generations have as causes of all nodes.
  std::vector<Spell> cause_spells;  // In place of `spells`, if it is a sum of causes.
};

struct Standing {
  std::vector<StandingExcess> excesses;  // On the path, and in no record's causes.
  // What nodes needed beyond their peers most of the time, in all their runs.
  std::vector<StandingExcess> in_all_runs;
  // A baseline lags, so a node's causes can hold some of the drift that all nodes had.
  std::vector<StandingExcess> drift_in_causes;
  std::vector<double> shadows_ns;  // By node, or empty. See shadow.h.
  // By the label's hash: how much longer the op took on the path's nodes than on the average one,
  // without the excess of causes.
  std::unordered_map<std::uint64_t, double> imbalance_ns;
  // What that would add, if it were part of those nodes' usual time.
  std::unordered_map<std::uint64_t, double> caused_imbalance_ns;
  // The hashes of ops that matter on the path, but for which the bound on memory left no room.
  std::vector<std::uint64_t> unjudged_ops;
};

// Calls `take` for each path in turn, by its index, unless the totals have nothing on its ops.
// After the first, only the barrier's members and the nodes on its path are judged.
void find_standing(const RunTotals& totals, std::span<const CriticalPath> paths,
                   const std::function<void(std::size_t, Standing)>& take);

}  // namespace lastin::query
