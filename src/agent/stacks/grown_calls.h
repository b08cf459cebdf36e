// Where in a late run of an op the delay was. The stack that was seen for longest while the run was
// overdue may be its usual work, so the run is held against usual ones.
#pragma once

#include "agent/timelines/ranks.h"
#include "record/record.h"

namespace lastin::agent {

// `cause` is an op's own excess in `work`, and has been described. If that was on the CPU, it gets
// the stack of the delay, or none if the samples have missed that, or else Cause::sampled_ns.
void find_grown_calls(Cause& cause, Ranks& ranks, std::uint16_t lane, const Stretch& work,
                      const RunClock& clock);

}  // namespace lastin::agent
