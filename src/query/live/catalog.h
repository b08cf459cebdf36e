// What a store holds.
#pragma once

#include "query/read/json.h"
#include "query/read/source.h"

namespace lastin::query {

// Oldest first, each {run, id, selector, user, job, started (ISO 8601, UTC), started_unix_ns,
// utc_offset_s (of the reader's local time at that moment), set_up_ns (set_up.h), nodes,
// state: "open"|"silent"|"ended"|"incomplete"|"failed", note, silent_since_unix_ns, saved, dropped,
// pending, copies, hosts, gaps: [{barrier, first, last, reason}], more_gaps, barriers: [name]}.
// An open or silent run has not said that it is over. `copies` and `hosts` are the fewest of any
// barrier. `gaps` has the first hundred dropped ranges.
// Given a selector or pattern, only the runs that it fits. Here and below, a row is left out if
// doubt could make it false.
Listing<Json> runs(Reader& reader, std::string_view only = {});

// By name, each {run, barrier, nodes, members ("0-47"), root, first, last (the last one known, or
// null)}, and as above from `state` to `more_gaps`.
Listing<Json> barriers(Reader& reader, std::string_view run);

std::string runs_text(const std::vector<Json>& rows);
std::string barriers_text(const std::vector<Json>& rows);

}  // namespace lastin::query
