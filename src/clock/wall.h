// Moves kernel packet stamps from the wall clock, which can step or slew, onto the raw clock.
#pragma once

#include "clock/time.h"

namespace lastin {

// The wall clock, read between two readings of the raw clock.
struct ClockReading {
  Interval local;
  WallTime wall;
  Nanos stepped_ns = 0;  // The sum of the wall clock's steps, which slewing leaves alone.
};

// `stamp` was taken between the two readings. Any doubt widens the result's bounds, at worst to
// the readings themselves. `previous` is the estimate for the packet before it on its socket: after
// a step, their order is better evidence than their stamps.
Stamp place_stamp(WallTime stamp, const ClockReading& before, const ClockReading& after,
                  LocalTime previous = {std::numeric_limits<Nanos>::min()});

}  // namespace lastin
