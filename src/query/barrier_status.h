// What a barrier of a run that has not ended is doing, for `lastin status` and the viewer.
#pragma once

#include "query/json.h"
#include "store/reader/status.h"

namespace lastin::query {

Json status_json(const BarrierStatus& barrier);
// One line.
std::string status_text(const BarrierStatus& barrier);

}  // namespace lastin::query
