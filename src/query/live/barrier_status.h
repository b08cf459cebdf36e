// What a barrier of a run that has not ended is doing, for `lastin status` and the viewer.
#pragma once

#include "query/read/json.h"
#include "store/reader/status.h"

namespace lastin::query {

struct StatusRow {
  Json json;
  std::string text;  // Whole lines.
};

// One for each barrier, and then one for each of their runs that stands still.
std::vector<StatusRow> status_rows(Reader& reader, const std::vector<BarrierStatus>& barriers);

}  // namespace lastin::query
