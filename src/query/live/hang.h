// What is told of an MPI job that stands still, or did when it was ended.
#pragma once

#include "query/live/wait_graph.h"
#include "query/read/json.h"

namespace lastin::query {

// {since_ns, duration_ns, held_up_by, cycle, waiting, unheard, still, may_be_idle, summary,
// groups: [{ranks, state, stack: [{function, source}], text}]}, which docs/hangs.md explains.
// Null unless the run stood still when it was last heard of, and enough collectors answer to tell.
// `found` then gets the sets of ranks.
Json hang_json(Reader& reader, const RunInfo& run, WaitEnds* found = nullptr);

// For the above: a few indented lines, one for each group of like ranks. They are not yet
// printable.
std::vector<std::string> hang_lines(const Json& hang);

}  // namespace lastin::query
