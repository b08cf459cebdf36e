// The moments at which lastin's own threads work beside an MPI job.
//
// A rank that loses its core holds up all others. So threads that work one after another add up
// their costs, and threads that work at once, on whichever core or host, pay them together.
#pragma once

#include "clock/ticks.h"

namespace lastin {

inline constexpr Nanos kBeatNs = 40 * kMilli;

// How long it is until the first beat that is more than `least_ns` away. Beats follow the wall
// clock, on which processes and hosts agree.
inline Nanos until_beat_ns(Nanos least_ns = 0) {
  return least_ns + kBeatNs - (MachineClock::read_ns(CLOCK_REALTIME) + least_ns) % kBeatNs;
}

}  // namespace lastin
