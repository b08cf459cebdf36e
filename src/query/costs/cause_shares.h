// Divides a window's causes among the slices of time that it covers, for standing.h.
#pragma once

#include <utility>
#include <vector>

#include "query/costs/op_judge.h"

namespace lastin::query {

// One node's slices that a window of the path covers, and its causes' share of each by time.
using CauseShares = std::vector<std::pair<RunSums*, float>>;

// The causes really lie where the node took longer than its peers. Left in other slices, they would
// make it seem too quick there, and slow where they happened. No slice is left with less than none.
void move_misplaced(const CauseShares& shares);

}  // namespace lastin::query
