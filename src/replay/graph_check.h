// The checks of a workload that need its whole graph.
#pragma once

#include "replay/json_field.h"
#include "replay/workload.h"

namespace lastin {

// Both throw BadInput with a path under `root`, the file's top object.

// Each member of a barrier must have exactly one op that arrives there.
void check_arrivals(const Workload& workload, const JsonField& root);
void check_no_cycle(const Workload& workload, const JsonField& root);

}  // namespace lastin
