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
};

PathRows rows_of(const CriticalPath& path);

// Windows also cover generations that were dropped afterwards. This much of them was saved.
double saved_share_of(const CriticalPath& path);

}  // namespace lastin::query
