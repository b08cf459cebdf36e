#include "clock/pause_detector.h"

#include <gtest/gtest.h>

namespace lastin {
namespace {

constexpr LocalTime at_ms(Nanos ms) { return {ms * kMilli}; }

// It stops at 10 ms, for nine seconds, and is then kept from its core for a while.
class AfterAStop : public testing::Test {
 protected:
  AfterAStop() {
    for (const Nanos ms : {10, 9'010, 9'060, 9'070, 9'080, 9'090}) pauses_.beat(at_ms(ms));
  }
  PauseDetector pauses_{at_ms(0), 10 * kMilli};
};

TEST_F(AfterAStop, AMessageLayUnreadWhicheverThreadRanFirstAndHoweverMuch) {
  for (const Nanos read_ms : {8'900, 9'000, 9'015, 9'055, 9'095}) {
    EXPECT_EQ(pauses_.stopped_until(at_ms(15), at_ms(read_ms)), at_ms(10)) << read_ms;
  }
}

TEST_F(AfterAStop, AMessageThatWasReadBeforeSentAfterOrReadLongAfterDidNot) {
  EXPECT_EQ(pauses_.stopped_until(at_ms(5), at_ms(15)), std::nullopt);
  EXPECT_EQ(pauses_.stopped_until(at_ms(9'065), at_ms(9'095)), std::nullopt);
  for (Nanos ms = 9'100; ms < 12'000; ms += 10) pauses_.beat(at_ms(ms));
  EXPECT_EQ(pauses_.stopped_until(at_ms(15), at_ms(12'000)), std::nullopt);
}

TEST_F(AfterAStop, OnlyALongOneIsSureAndOnlyFromWhenABeatWasDue) {
  EXPECT_EQ(pauses_.stopped_ns(at_ms(0), at_ms(10'000)), 8'990 * kMilli);
  EXPECT_EQ(pauses_.stopped_ns(at_ms(9'000), at_ms(10'000)), 10 * kMilli);
}

}  // namespace
}  // namespace lastin
