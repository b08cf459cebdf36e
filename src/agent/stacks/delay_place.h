// Which of a late run's samples fell in its delay.
//
// A delay can be in one piece or in many, and usual runs differ. So the answer is sure only where
// the run spent more time in a call than usual work can account for.
#pragma once

#include "agent/stacks/traces.h"

namespace lastin::agent {

struct LateRun {
  std::span<const Trace> traces;  // In the order of time.
  // These three make up its length.
  Nanos usual_ns = 0;
  Nanos delay_ns = 0;
  Nanos waited_ns = 0;  // For a core, at unknown times.
};

struct DelayPlace {
  // One of the run's. Null if all are of its usual work.
  const Trace* trace = nullptr;
  // Otherwise it is the likeliest, and may be of usual work.
  bool sure = false;
};

// Whether a delay is most of its run's overdue part, even if all usual work was put off into that.
constexpr bool outweighs_usual_work(Nanos delay_ns, Nanos usual_ns) {
  return delay_ns >= 3 * usual_ns;
}

// `usual` has samples of any number of runs that were on time, or none.
DelayPlace place_delay(const LateRun& run, std::span<const Trace> usual);

}  // namespace lastin::agent
