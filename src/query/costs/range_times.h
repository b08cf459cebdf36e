// The nodes' times in a range of steps that begins or ends inside a window of the totals.
#pragma once

#include "query/totals/node_times.h"

namespace lastin::query {

// As node_times(). But the delays that the source's records know of count only where they happened,
// and just the rest of such a window in proportion.
std::vector<NodeTimes> range_times(const Source& source, const RunTotals& totals, std::size_t nodes,
                                   Period period);

}  // namespace lastin::query
