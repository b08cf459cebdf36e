// Which of a late run's samples fell in its delay.
//
// The run is taken for a usual one with the delay put in somewhere. So a sample before the delay
// is like usual ones at its time, and a sample after it like those at its time less the delay.
#pragma once

#include "agent/stacks/traces.h"

namespace lastin::agent {

struct LateRun {
  std::span<const Trace> traces;  // In the order of time.
  Nanos usual_ns = 0;
  Nanos delay_ns = 0;
};

struct DelayPlace {
  // One of the run's. Null if all are of its usual work.
  const Trace* trace = nullptr;
  // Otherwise it was taken while the run was overdue, and the delay may have been elsewhere.
  bool sure = false;
};

// `usual` has samples of any number of runs that were on time, or none.
DelayPlace place_delay(const LateRun& run, std::span<const Trace> usual);

}  // namespace lastin::agent
