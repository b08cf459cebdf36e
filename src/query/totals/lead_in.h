// How long ranks were idle before their loop began, as an output server is until its first data.
#pragma once

#include "query/totals/windows.h"

namespace lastin::query {

// By rank: the part of that wait which lies in the period. It is zero where no loop is seen.
std::vector<Nanos> lead_ins_ns(const Source& source, const RunTotals& totals, Period period);

}  // namespace lastin::query
