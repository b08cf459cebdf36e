// A node can have more to do than its peers by running an op more often, as with more tiles.
#pragma once

#include "query/costs/op_judge.h"

namespace lastin::query {

// Restates such a node's runs as fewer and longer ones, so that it is judged as a slow node is.
// Runs that only stand in for fewer runs of other ops stay as they are. The tables must have their
// path. `spans` are the slices' generations, and `work_ns` is laid out as the cells are, with the
// time of all ops. `are_peers` is asked before any are restated.
void fold_further_runs(std::span<OpTable* const> tables, std::span<const Span> spans,
                       std::span<const double> work_ns, const std::function<bool()>& are_peers);

}  // namespace lastin::query
