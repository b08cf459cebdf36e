// What a store holds.
#pragma once

#include "query/json.h"
#include "query/source.h"

namespace lastin::query {

// Oldest first, each {run, id, selector, started (ISO 8601, UTC), started_unix_ns,
// utc_offset_s (of the reader's local time at that moment), set_up_ns (at_time.h), nodes,
// state: "open"|"ended"|"incomplete"|"failed", note, saved, dropped, pending, copies, hosts,
// barriers: [name]}.
// An open run has not said that it is over. `copies` and `hosts` are the fewest of any barrier.
// Given NAME or NAME@ID, only the runs that it fits. Here and below, a row is left out if doubt
// could make it false.
Listing<Json> runs(Reader& reader, std::string_view only = {});

// By name, each {run, barrier, nodes, members ("0-47"), root, first, last (the last one known, or
// null), saved, dropped, pending, copies, hosts, state, note}.
Listing<Json> barriers(Reader& reader, std::string_view run);

std::string runs_text(const std::vector<Json>& rows);
std::string barriers_text(const std::vector<Json>& rows);

}  // namespace lastin::query
