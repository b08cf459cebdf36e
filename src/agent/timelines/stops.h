// For how long a process can have been stopped. A thread's clocks do not tell that from a sleep.
//
// The watchdog notes when a stop ends, but not when it began. Since it is stopped too, that was
// after it last found a thread asleep.
#pragma once

#include "agent/run_clock.h"
#include "timeline/samples.h"

namespace lastin::agent {

// Within a window, by the stops that ended or were sampled in it.
Nanos most_stopped_ns(const timeline::Watched& watched, const RunClock& clock, RunTime from,
                      RunTime to);

}  // namespace lastin::agent
