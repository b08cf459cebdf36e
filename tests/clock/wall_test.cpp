#include "clock/wall.h"

#include "support/property.h"

namespace lastin {
namespace {

// A wall clock as a function of the raw one. At `turn_ns` it steps, or changes its slew.
struct Wall {
  Nanos turn_ns = 0;
  Nanos step_ns = 0;
  Nanos ppm_before = 0;
  Nanos ppm_after = 0;

  [[nodiscard]] WallTime at(Nanos raw_ns) const {
    const bool after = raw_ns >= turn_ns;
    const Nanos slewed_ns = (raw_ns - turn_ns) * (after ? ppm_after : ppm_before) / 1'000'000;
    return {1'800'000'000 * kSecond + raw_ns + slewed_ns + (after ? step_ns : 0)};
  }
  [[nodiscard]] ClockReading read(Nanos raw_ns) const {
    return {{{raw_ns - between(0, 100)}, {raw_ns + between(0, 100)}}, at(raw_ns)};
  }
};

// The stamp is taken somewhere in a window that starts at zero.
Stamp place(const Wall& wall, Nanos stamp_ns, Nanos window_ns) {
  const ClockReading before = wall.read(0);
  const ClockReading after = wall.read(window_ns);
  const Stamp stamp = place_stamp(wall.at(stamp_ns), before, after);
  RC_ASSERT(stamp.bounds.earliest.ns <= stamp_ns);
  RC_ASSERT(stamp_ns <= stamp.bounds.latest.ns);
  RC_ASSERT(stamp.bounds.earliest <= stamp.estimate && stamp.estimate <= stamp.bounds.latest);
  RC_ASSERT(stamp.bounds.latest <= after.local.latest);
  return stamp;
}

RC_GTEST_PROP(PlaceStamp, IsSharpOnASteadyClock, ()) {
  const Nanos window_ns = up_to(kSecond);
  const Nanos stamp_ns = window_ns - std::min(window_ns, up_to(50 * kMicro));
  const Stamp stamp = place({}, stamp_ns, window_ns);
  RC_ASSERT(stamp.bounds.error_ns() <= 160);
  RC_ASSERT(std::abs(stamp.estimate.ns - stamp_ns) <= 100);
}

RC_GTEST_PROP(PlaceStamp, HoldsUnderAStepOfAnySize, ()) {
  for (int i = 0; i < 50; ++i) {
    const Nanos window_ns = up_to(kSecond);
    const Nanos step_ns = up_to(one_in(2) ? 3'600 * kSecond : window_ns) * (one_in(2) ? 1 : -1);
    place({between(0, window_ns), step_ns}, between(0, window_ns), window_ns);
  }
}

// A slew that turns round can leave both readings in agreement.
RC_GTEST_PROP(PlaceStamp, HoldsUnderASlewThatChanges, ()) {
  for (int i = 0; i < 50; ++i) {
    const Nanos window_ns = up_to(kSecond);
    const Wall wall{between(0, window_ns), 0, between(-1'000, 1'000), between(-1'000, 1'000)};
    place(wall, between(0, window_ns), window_ns);
  }
}

RC_GTEST_PROP(PlaceStamp, HoldsUnderASlewFarBeyondTheUsual, ()) {
  const Nanos window_ns = up_to(kSecond);
  const Nanos ppm = between(-100'000, 100'000);
  place({0, 0, ppm, ppm}, between(0, window_ns), window_ns);
}

RC_GTEST_PROP(PlaceStamp, EstimatesFromTheRightSideOfALargeStep, ()) {
  const Nanos window_ns = between(1, 400) * kMilli;
  const Nanos stamp_ns = between(0, window_ns);
  const Wall wall{between(1, window_ns), between(1, 3'600) * (one_in(2) ? kSecond : -kSecond)};
  RC_ASSERT(std::abs(place(wall, stamp_ns, window_ns).estimate.ns - stamp_ns) <= 100);
}

}  // namespace
}  // namespace lastin
