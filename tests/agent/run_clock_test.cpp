#include "agent/run_clock.h"

#include "support/drifting_clock.h"

namespace lastin::agent {
namespace {

// A host whose probes count two ticks a nanosecond.
struct ClockedHost {
  explicit ClockedHost(bool first) : run(reading(0), first) {}
  [[nodiscard]] LocalTime local(Nanos true_ns) const { return {clock.read(true_ns)}; }
  [[nodiscard]] std::uint64_t ticks(Nanos true_ns) const { return 2 * clock.read(true_ns); }
  [[nodiscard]] HostView::Reading reading(Nanos true_ns) const {
    return {ticks(true_ns), local(true_ns)};
  }
  // After a round trip that ends at `true_ns`.
  void hear(const ClockedHost& parent, Nanos true_ns) {
    const Nanos answered_ns = true_ns - up_to(kMilli);
    edge.outbound(local(answered_ns - up_to(kMilli)), PeerTime{parent.local(answered_ns).ns});
    edge.inbound(PeerTime{parent.local(answered_ns).ns}, local(true_ns));
    ByteWriter out;
    parent.run.encode_fix(parent.local(answered_ns), out);
    ByteReader in(out.view());
    run.on_fix(edge, in);
  }

  DriftingClock clock;
  Bracket edge;
  RunClock run;
};

RC_GTEST_PROP(RunClock, BoundsHoldTwoLevelsDownAndTimesNeverMove, ()) {
  ClockedHost first(true);
  ClockedHost middle(false);
  ClockedHost last(false);
  std::vector<std::pair<Nanos, RunTime>> placed;
  for (Nanos now_ns = 10 * kMilli, turn = 0; turn < 60; ++turn) {
    const Nanos before_ns = now_ns;
    now_ns += one_in(15) ? between(kSecond, 20 * kSecond) : between(5 * kMilli, 80 * kMilli);
    first.run.advance(first.reading(now_ns));
    if (turn > 0 && one_in(2)) {
      const Nanos met_ns = between(before_ns, now_ns - 2 * kMilli);
      for (ClockedHost* host : {&first, &middle, &last}) {
        const timeline::SyncCall call{static_cast<std::uint32_t>(turn),
                                      host->ticks(met_ns - up_to(kMilli)),
                                      host->ticks(met_ns + up_to(kMilli))};
        if (host != &first) host->hear(host == &middle ? first : middle, now_ns);
        host->run.on_sync_calls({&call, 1}, host->reading(now_ns));
      }
    } else if (turn == 0 || one_in(2)) {
      middle.hear(first, now_ns);
      last.hear(middle, now_ns);
    }
    middle.run.advance(middle.reading(now_ns));
    last.run.advance(last.reading(now_ns));
    const Nanos event_ns = between(before_ns, now_ns);
    placed.emplace_back(event_ns, last.run.at(last.ticks(event_ns)));
  }
  RC_ASSERT(std::ranges::is_sorted(placed, {}, &std::pair<Nanos, RunTime>::second));
  for (const auto& [event_ns, time] : placed) {
    const std::uint64_t ticks = last.ticks(event_ns);
    RC_ASSERT(last.run.at(ticks).ns == time.ns);
    const Nanos true_ns = first.local(event_ns) - first.local(0);
    RC_ASSERT(std::abs(time.ns - true_ns) <= last.run.error_ns(ticks));
    RC_ASSERT(std::abs(last.run.at(last.run.ticks_at(time)) - time) <= 1);
  }
}

TEST(RunClock, OldTimesStayWithinTheirBoundsWhenKnotsAreThinned) {
  RunClock clock({1'000, {0}}, true);
  // Ticks whose rate wavers, so that no knot lies on its neighbours' line.
  const auto ticks = [](std::uint64_t turn) { return 1'000 + turn * 40 * kMilli + turn % 3 * 900; };
  constexpr Nanos kTurns = 30'000;
  for (Nanos turn = 1; turn < kTurns; ++turn) clock.advance({ticks(turn), {turn * 40 * kMilli}});
  for (Nanos turn = 1; turn < kTurns; ++turn) {
    ASSERT_LE(std::abs(clock.at(ticks(turn)).ns - turn * 40 * kMilli),
              clock.error_ns(ticks(turn)) + 1);
  }
  EXPECT_LT(clock.error_ns(ticks(1)), 20 * kMicro);
}

// Counts the fixes that a host takes before it places any event. Each follows a round trip.
int fixes_awaited(Nanos first_trip_ns, Nanos later_trips_ns) {
  const RunClock first({0, {0}}, true);
  RunClock other({0, {0}}, false);
  Bracket edge;
  int fixes = 0;
  for (Nanos now_ns = 0; !other.known(); ++fixes) {
    const Nanos left_ns = std::exchange(now_ns, now_ns + (fixes ? later_trips_ns : first_trip_ns));
    edge.outbound({left_ns}, {now_ns});
    edge.inbound({now_ns}, {now_ns});
    ByteWriter out;
    first.encode_fix({now_ns}, out);
    ByteReader in(out.view());
    other.on_fix(edge, in);
  }
  return fixes;
}

TEST(RunClock, ALopsidedFirstRoundTripIsNotBuiltOn) {
  EXPECT_EQ(fixes_awaited(20 * kMicro, 20 * kMicro), 1);
  EXPECT_EQ(fixes_awaited(3 * kMilli, 20 * kMicro), 2);
  EXPECT_EQ(fixes_awaited(200 * kMicro, 200 * kMicro), 6);
  EXPECT_EQ(fixes_awaited(3 * kMilli, 3 * kMilli), 28);  // For two beats.
}

// Agents may take seconds to find each other, over which nothing is known of their clocks' rates.
TEST(RunClock, ASlowStartUpDoesNotWidenTheFirstGenerationsBounds) {
  constexpr Nanos kMetNs = 1'600 * kMilli;
  const RunClock first({0, {0}}, true);
  RunClock other({0, {0}}, false);
  Bracket edge;
  edge.outbound({kMetNs}, {kMetNs});
  edge.inbound({kMetNs}, {kMetNs});
  ByteWriter out;
  first.encode_fix({kMetNs}, out);
  ByteReader in(out.view());
  other.on_fix(edge, in);
  other.advance({kMetNs + 40 * kMilli, {kMetNs + 40 * kMilli}});
  EXPECT_LT(other.error_ns(kMetNs + kMilli), 100 * kMicro);
  EXPECT_GT(other.error_ns(kMilli), 1'500 * kMicro);
}

TEST(RunClock, AFixOverAnEdgeWithoutARoundTripIsOfNoUse) {
  const RunClock first({0, {0}}, true);
  RunClock other({0, {0}}, false);
  Bracket edge;
  edge.inbound({kMilli}, {2 * kMilli});
  ByteWriter out;
  first.encode_fix({kMilli}, out);
  ByteReader in(out.view());
  other.on_fix(edge, in);
  EXPECT_FALSE(other.known());
}

}  // namespace
}  // namespace lastin::agent
