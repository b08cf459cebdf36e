// What ops cost by running more often in a step than they did at first, as in a solver that needs
// more iterations. A step's causes have that only until it is the usual step.
#pragma once

#include "query/standing_charges.h"

namespace lastin::query {

// Each is drift of all nodes, and has its share of the calls that came with the further runs.
std::vector<Charge> more_runs_charges(const BarrierSums& steps);

}  // namespace lastin::query
