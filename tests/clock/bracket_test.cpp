#include "clock/bracket.h"

#include "support/drifting_clock.h"

namespace lastin {
namespace {

struct Pair {
  void inbound(Nanos sent_ns, Nanos delay_ns) {
    bracket.inbound({peer.read(sent_ns)}, {local.read(sent_ns + delay_ns)});
  }
  void outbound(Nanos sent_ns, Nanos delay_ns) {
    bracket.outbound({local.read(sent_ns)}, {peer.read(sent_ns + delay_ns)});
  }
  // Forty exchanges a second. Returns the time of the last.
  Nanos converse(Nanos from_ns, Nanos length_ns, Nanos delay_ns) {
    Nanos now_ns = from_ns;
    for (; now_ns < from_ns + length_ns; now_ns += 25 * kMilli) {
      outbound(now_ns, delay_ns);
      inbound(now_ns + 10 * kMicro, delay_ns);
      bracket.round_trip(2 * delay_ns, {peer.read(now_ns)}, {peer.read(now_ns)});
    }
    return now_ns - 25 * kMilli;
  }
  [[nodiscard]] Stamp at(Nanos true_ns) const { return bracket.to_local({peer.read(true_ns)}); }
  [[nodiscard]] bool holds(const Stamp& stamp, Nanos true_ns) const {
    const LocalTime truth{local.read(true_ns)};
    return stamp.bounds.earliest <= truth && truth <= stamp.bounds.latest;
  }

  DriftingClock local;
  DriftingClock peer;
  Bracket bracket;
};

// Messages without any delay leave the bounds no slack at all. Some are learnt of late.
RC_GTEST_PROP(Bracket, AlwaysHoldsTheTrueTime, ()) {
  Pair pair;
  const Nanos longest_gap_ns = between(1, 4'000) * kMilli;
  const Nanos longest_delay_ns = one_in(3) ? 0 : up_to(kSecond);
  Nanos now_ns = 0;
  pair.inbound(0, up_to(longest_delay_ns));
  for (int i = 0; i < 150; ++i) {
    now_ns += one_in(2) ? between(0, longest_gap_ns) : up_to(longest_gap_ns);
    const Nanos sent_ns = one_in(5) ? now_ns - up_to(now_ns) : now_ns;
    (pair.*(one_in(2) ? &Pair::inbound : &Pair::outbound))(sent_ns, up_to(longest_delay_ns));

    const Nanos moment_ns = one_in(2) ? now_ns - up_to(now_ns) : now_ns + up_to(30 * kSecond);
    const Stamp stamp = pair.at(moment_ns);
    RC_ASSERT(pair.holds(stamp, moment_ns));
    RC_ASSERT(stamp.bounds.earliest <= stamp.estimate && stamp.estimate <= stamp.bounds.latest);
  }
}

RC_GTEST_PROP(Bracket, CarriesAMomentsOwnDoubtAcross, ()) {
  Pair pair;
  const Nanos now_ns = pair.converse(0, between(1, 5'000) * kMilli, up_to(kMilli));
  const Nanos earliest_ns = now_ns - up_to(now_ns);
  const Nanos latest_ns = now_ns + up_to(kSecond);
  const Nanos reading_ns = pair.peer.read(now_ns);
  const Stamp stamp = pair.bracket.to_local({reading_ns}, reading_ns - pair.peer.read(earliest_ns),
                                            pair.peer.read(latest_ns) - reading_ns);
  RC_ASSERT(pair.holds(stamp, earliest_ns));
  RC_ASSERT(pair.holds(stamp, latest_ns));
}

// Aged at the worst case, 25 ms would add 25 us.
RC_GTEST_PROP(Bracket, StaysSharpBetweenMessagesOnceTheRateIsKnown, ()) {
  Pair pair;
  const Nanos now_ns = pair.converse(0, between(3, 60) * kSecond, 2 * kMicro);
  RC_ASSERT(pair.at(now_ns + 25 * kMilli).bounds.error_ns() < 2'500);
}

RC_GTEST_PROP(Bracket, MeasuresASlowMessage, ()) {
  Pair pair;
  const Nanos usual_ns = between(1, 200) * kMicro;
  const Nanos sent_ns = pair.converse(0, 3 * kSecond, usual_ns) + 20 * kMilli;
  const Nanos delay_ns = usual_ns + up_to(kSecond);
  const Nanos transit_ns =
      pair.bracket.transit_ns({pair.peer.read(sent_ns)}, {pair.local.read(sent_ns + delay_ns)});
  RC_ASSERT(transit_ns <= delay_ns + delay_ns / 1'000);
  RC_ASSERT(transit_ns >= std::max(usual_ns, delay_ns - delay_ns / 1'000 - 2 * usual_ns) - kMicro);
}

RC_GTEST_PROP(Bracket, RecoversFromAStampThatBrokeTheRules, ()) {
  Pair pair;
  const Nanos broken_ns = pair.converse(0, 2 * kSecond, kMicro) + kMilli;
  (pair.*(one_in(2) ? &Pair::inbound : &Pair::outbound))(broken_ns, -between(1, 1'000) * kMilli);
  const Nanos now_ns = pair.converse(broken_ns + kMilli, 100 * kMilli, kMicro);
  RC_ASSERT(pair.holds(pair.at(now_ns), now_ns));
  RC_ASSERT(pair.at(now_ns).bounds.error_ns() < 5 * kMicro);
}

TEST(Bracket, OneInboundMessageBoundsOnlyFromAbove) {
  Bracket bracket;
  bracket.inbound({100}, {5'000});
  const Stamp stamp = bracket.to_local({100});
  EXPECT_NEAR(stamp.bounds.latest.ns, 5'000, 5);
  EXPECT_LT(stamp.bounds.earliest.ns, -3'000 * kSecond);
}

}  // namespace
}  // namespace lastin
