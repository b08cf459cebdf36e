// lastin finds time steps in the order of the collectives, so it counts too few in a model that
// makes one only every so many steps. Those cannot be told from the sub-steps of a longer step, so
// the answer says that the loop is there.
#pragma once

#include "query/json.h"
#include "query/source.h"

namespace lastin::query {

// How often the loop turns in each of these steps, by the rows of `profile --by op`. 0 unless
// lastin chose the steps, and most of their work is in a loop with no collective.
std::uint64_t message_loop_turns(const Source& source, Span settled, const std::vector<Json>& rows);
// The same for one step, by its chain alone.
std::uint64_t message_loop_turns(const Record& step);

// `holder` is the sentence's subject, such as "each".
std::string message_loop_text(std::string_view holder, std::uint64_t turns);

}  // namespace lastin::query
