// Reads from the end of a rank's timeline where it is, and whom it waits for.
#pragma once

#include "agent/timelines/ranks.h"
#include "record/job_stall.h"

namespace lastin::agent {

// Of that one rank. Empty if it has just gone on, or is at work that usually takes about so long.
JobStall stall_of(Rank& rank, const NodeSet& world, HostView& host, const RunClock& clock);

}  // namespace lastin::agent
