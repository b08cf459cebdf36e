// Finds the generation that was under way at a time.
#pragma once

#include "query/source.h"

namespace lastin::query {

// Since the run's start. `text` is "+90m" (or h, s, ms), or in local time "14:30", "14:30:05" or
// "2027-01-06T14:30:05", which may end in Z for UTC. A time of day is the first from the start on.
Nanos parse_time_in_run(std::string_view text, std::int64_t started_unix_ns);

// The first saved one that ended after that time. Throws BadInput if there is none.
Generation generation_at(const Source& source, Nanos time_ns);

}  // namespace lastin::query
