// Counts the turns of a long loop that makes no collective (steps/message_loop.h).
#pragma once

#include "query/read/json.h"
#include "query/read/source.h"
#include "steps/message_loop.h"

namespace lastin::query {

// How often the loop turns in each of these steps, by the rows of `profile --by op`. 0 unless
// lastin chose the steps, and most of their work is in a loop with no collective.
std::uint64_t message_loop_turns(const Source& source, Span settled, const std::vector<Json>& rows);
// The same for one step, by its chain alone.
std::uint64_t message_loop_turns(const Record& step);

// `holder` is the sentence's subject, such as "each".
std::string message_loop_text(std::string_view holder, std::uint64_t turns);

}  // namespace lastin::query
