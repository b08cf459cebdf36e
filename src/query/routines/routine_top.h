// `top --routine`.
#pragma once

#include "query/commands/top/top.h"

namespace lastin::query {

// As top(), for the ops that belong mostly to `options.routine` or to what it calls. Steps come by
// the excess that those had together. Throws NotFound if the run has no such routine.
//
// By node or host it is what each lost the main barrier in that routine, with its pauses there:
// {run, barrier, node and host | host and nodes, lost_ns, standing_ns (the part that is in no
// record's causes), share, op and source (in which it lost most)}.
Ranking top_in_routine(std::span<const Source> sources, const TopOptions& options);
std::string top_nodes_in_routine_text(const Ranking& ranking, By by, std::string_view node_word);

}  // namespace lastin::query
