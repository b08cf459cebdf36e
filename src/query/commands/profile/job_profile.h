// `profile --job`: an MPI job's whole time, of which its steps may be a small part.
#pragma once

#include "query/read/json.h"
#include "query/read/source.h"

namespace lastin::query {

// Four rows in the order of time: {run, barrier, phase: "before_init"|"set_up"|"steps"|
// "after_steps", duration_ns, share, node, host, op, source, op_ns, elapsed_ns, complete}. The
// durations add up to `elapsed_ns`, and what is not known is null.
//
// The op is the longest run of any in its phase, and `op_ns` that run's part of it. In steps, the
// op and the node are each the one with most time on the critical path. `complete` says that the
// job's start and end were both recorded.
Listing<Json> job_profile(const Source& source);
std::string job_profile_text(const std::vector<Json>& rows);

}  // namespace lastin::query
