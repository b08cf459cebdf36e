// Where in a late run of an op the delay was. The stack that was seen for longest while the run was
// overdue may be its usual work, so the run is held against others, call by call.
#pragma once

#include "agent/timelines/ranks.h"
#include "record/record.h"

namespace lastin::agent {

// `cause` is an op's own excess in `work`, and has been described. It gets another stack only if
// the samples show that to account for more of the excess.
void find_grown_calls(Cause& cause, Ranks& ranks, std::uint16_t lane, const Stretch& work,
                      const RunClock& clock);

}  // namespace lastin::agent
