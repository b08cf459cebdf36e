// The one account of a critical path's time, by op and kind, which `profile` and `compare` share.
#pragma once

#include "query/read/sweep.h"
#include "query/totals/windows.h"

namespace lastin::query {

// Each has one share for each op, and one for each other kind.
struct PathRows {
  SpanSums sums;      // Of the path's generations.
  PathShares all;     // They add up to the time that the saved generations took.
  PathShares caused;  // The part of those that is the excess of causes.
  // By label: the part of the other kinds in `all` that was time inside an MPI call.
  PathShares in_calls;
  // By label: the excess that causes had in its runs, of whatever kind, unless all nodes did alike.
  PathShares delayed;
};

PathRows rows_of(const CriticalPath& path);

// Windows also cover generations that were dropped afterwards. This much of them was saved.
double saved_share_of(const CriticalPath& path);

}  // namespace lastin::query
