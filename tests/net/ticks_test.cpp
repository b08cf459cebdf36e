#include "clock/ticks.h"

#include <gtest/gtest.h>

#include <thread>

namespace lastin {
namespace {

// A rate learnt in the first 200 us alone would be tens of microseconds off by the end.
TEST(TickClock, StaysWithTheRawClockThroughPausesOfAnyLength) {
  TickClock clock;
  for (Nanos pause_ns = 1; pause_ns < kSecond; pause_ns *= 3) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(pause_ns));
    for (int reading = 0; reading < 100; ++reading) {
      const LocalTime before = raw_now();
      const LocalTime rough = clock.rough_now();
      ASSERT_GE(rough - before, -kMicro);
      ASSERT_GE(raw_now() - rough, -kMicro);
    }
  }
}

}  // namespace
}  // namespace lastin
