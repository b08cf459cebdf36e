// A cause sums a node's unusual runs of an op. All nodes may have had some of those alike, and the
// node the others alone. This gives such a cause its scope.
#pragma once

#include <span>

#include "blame/cause.h"

namespace lastin {

struct JudgedRun {
  TimedDelay delay;      // It is `alike` if the peers said so.
  Nanos charged_ns = 0;  // By earlier records.
};

// `runs` are the cause's largest, the worst first, and the rest count as the last of them does.
// If the worst was common, and so was most of the excess that is yet to be charged, the scope is
// `all`. Otherwise the common runs leave the cause, and their links are no longer unusual.
void settle_scope(Cause& cause, std::span<const JudgedRun> runs, Record& record);

}  // namespace lastin
