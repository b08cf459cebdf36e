// Moves kernel packet stamps from the wall clock, which can step or slew, onto the raw clock.
#pragma once

#include "clock/time.h"

namespace lastin {

// The wall clock, read between two readings of the raw clock.
struct ClockReading {
  Interval local;
  WallTime wall;
};

// `stamp` was taken between the two readings. Any doubt widens the result's bounds, at worst to
// the readings themselves.
Stamp place_stamp(WallTime stamp, const ClockReading& before, const ClockReading& after);

}  // namespace lastin
