// What one time step of an MPI program is made of.
#pragma once

#include "query/read/json.h"
#include "query/read/source.h"

namespace lastin::query {

// A phase is the step's generations that end at one call. In the order in which they began:
// {barrier, first, last, rows: [{call, first, runs, duration_ns, usual_runs, usual_ns, grew,
//  longest: [{generation, duration_ns, usual_ns, cause: null | {kind, node, op, excess_ns}}]}]}
//
// A phase that `grew` has the usual figures that `why` tells. The others have the medians of the
// neighbouring steps, or null if those are too few. Throws BadInput unless the step is a saved one.
Json phases(const Source& source, Generation step);

}  // namespace lastin::query
