#include "clock/wall.h"

#include <algorithm>

namespace lastin {
namespace {

// adjtime() slews the wall clock by 500 ppm at most, on top of a frequency fix of as much. A daemon
// that changes the tick's length slews it faster, which is then taken for a step.
constexpr Nanos kSlewDivisor = 1'000;
constexpr Nanos kReadingRoundingNs = 2;

// Where the stamp lies if the wall clock kept pace with the raw one between it and the reading.
Interval seen_from(const ClockReading& reading, WallTime stamp) {
  const Nanos ahead_ns = stamp - reading.wall;
  return {reading.local.earliest + ahead_ns - kReadingRoundingNs,
          reading.local.latest + ahead_ns + kReadingRoundingNs};
}

}  // namespace

[[gnu::hot]] Stamp place_stamp(WallTime stamp, const ClockReading& before,
                               const ClockReading& after, LocalTime previous) {
  const Interval window{before.local.earliest, after.local.latest};
  const Interval early = seen_from(before, stamp);
  const Interval late = seen_from(after, stamp);
  const Nanos disagreement_ns =
      std::max(early.earliest - late.latest, late.earliest - early.latest);
  const Nanos window_ns = window.latest - window.earliest;

  if (before.stepped_ns != after.stepped_ns || disagreement_ns > window_ns / kSlewDivisor) {
    // The wall clock stepped. The reading that puts the stamp in the window is on its side of it.
    const bool after_step = late.latest >= window.earliest && late.earliest <= window.latest;
    const LocalTime guess = after_step ? late.middle() : early.middle();
    return {std::clamp(std::max(guess, previous), window.earliest, window.latest), window};
  }

  // Changes of slew can cancel out between the readings and so not show in them.
  const Nanos unseen_ns = std::max<Nanos>(after.wall - stamp, 0) / kSlewDivisor;
  const LocalTime latest = std::min(std::max(early.latest, late.latest) + unseen_ns, window.latest);
  const LocalTime earliest = std::min(std::min(early.earliest, late.earliest) - unseen_ns, latest);
  const bool nearer_after = after.wall - stamp < stamp - before.wall;
  return {std::clamp(nearer_after ? late.middle() : early.middle(), earliest, latest),
          {earliest, latest}};
}

}  // namespace lastin
