// Finds the generation that was under way at a time.
#pragma once

#include "query/read/source.h"

namespace lastin::query {

// Since the run's start. `text` is "+90m" (or h, s, ms), or "14:30", "14:30:05" or
// "2027-01-06T14:30:05" in the local zone of the launch, or with a Z at the end in UTC. A time of
// day is the first from the launch on.
Nanos parse_time_in_run(std::string_view text, const Source& source);

// Throws BadInput if it is in an MPI program's set-up, after the last saved one, or in any of
// several that were dropped.
Generation generation_at(const Source& source, Nanos time_ns);

}  // namespace lastin::query
