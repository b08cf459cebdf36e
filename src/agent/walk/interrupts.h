// The kernel's timer interrupts all of a host's cores at once, hundreds of times a second, and each
// time a run on the path is a little late. A survey of each would be half of a walk's cost.
#pragma once

#include "agent/timelines/ranks.h"

namespace lastin::agent {

// Whether the next two ranks of the host each had a run of that op meanwhile, of `late_ns` or more.
// On a host of two ranks the other will do. False says nothing.
bool were_neighbours_interrupted(Ranks& host, Rank& rank, std::uint16_t lane, const Stretch& run,
                                 Nanos late_ns);

}  // namespace lastin::agent
