// What was different about two runs, beside their times.
#pragma once

#include "query/read/json.h"
#include "query/read/source.h"

namespace lastin::query {

// {differences: [{kind, name, before, after}], knows_settings}
//
// A `kind` is "nodes", "hosts", "program", "mpi", "binding", "variable" or "library", in that
// order. Programs, variables and libraries have a `name`. A side is a text, or null where that run
// had no such thing; of hosts, it lists those that the other run lacked. Unless both runs have
// recorded their settings, `knows_settings` is false, and there are only nodes and hosts.
Json differences(const Source& before, const Source& after, std::string& doubt);

// Lines for a comparison that has those fields.
std::string differences_text(const Json& comparison, std::string_view node_word);

}  // namespace lastin::query
