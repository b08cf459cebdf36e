// Reads from the end of a rank's timeline where it is, and whom it waits for.
#pragma once

#include "agent/timelines/ranks.h"
#include "record/job_stall.h"

namespace lastin::agent {

// Of that one rank. Empty if it has just gone on, or is at work that usually takes about so long.
// The main thread has polled at most once since `earlier_poll_ticks`, or else only just now.
JobStall stall_of(Rank& rank, std::uint64_t earlier_poll_ticks, const NodeSet& world,
                  HostView& host, const RunClock& clock);
// The same while its helper threads, or other ranks, may be going on. So it is also empty for a
// wait that has been about so long before, as is usual for an output server or a coupled model.
JobStall unusual_stall_of(Rank& rank, std::uint64_t earlier_poll_ticks, const NodeSet& world,
                          HostView& host, const RunClock& clock);
// Of a rank that has ended without MPI_Finalize. It waits for nobody, wherever it was, unless it
// `was_ended` for another's death. Then it waits for anybody, which readers take for the dead.
JobStall stall_of_dead(Rank& rank, bool was_ended, const NodeSet& world, const RunClock& clock);

}  // namespace lastin::agent
