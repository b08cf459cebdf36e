#include "agent/timelines/lane_history.h"

#include <gtest/gtest.h>

#include "agent/timelines/stops.h"
#include "mpi_sim/segments.h"
#include "sim/random.h"
#include "support/seeds.h"
#include "timeline/lane_writer.h"

namespace lastin::agent {
namespace {

constexpr Nanos kAwayNs = 600 * kMilli;

// What the agent makes of a segment's first lane after a second. A tick is a nanosecond.
struct ReadLane {
  explicit ReadLane(timeline::Segment& segment) : history(segment, 0, clock) {
    history.snapshot();
    clock.advance({kSecond, LocalTime{kSecond}});
    std::vector<Loss*> preempted;
    history.keep_marks(preempted);
  }

  RunClock clock{{0, LocalTime{}}, true};
  LaneHistory history;
};

// What is made of a thread that was off its core for the whole of a call.
LostTime lost_in_call(timeline::MarkKind kind, std::uint32_t turns, bool continued) {
  constexpr std::uint64_t kBack = kMilli + kAwayNs;
  const mpi_sim::Segments segments(1);
  segments[0].lanes[0].marks.push({kBack, kMilli, kAwayNs, timeline::kOtherOps, kind, {}, turns});
  if (continued) segments[0].watched.continued.push(kBack);
  const ReadLane read(segments[0]);
  return read.history.lost(read.clock.at(kMilli), read.clock.at(kBack));
}

TEST(LaneHistory, AWaiterThatTookTurnsWasNotAwayAtOneGoEvenIfItAlsoSlept) {
  for (const auto kind : {timeline::MarkKind::preempted, timeline::MarkKind::blocked}) {
    EXPECT_EQ(lost_in_call(kind, 0, false).sure_ns, kAwayNs);
    const LostTime lost = lost_in_call(kind, 800, false);
    EXPECT_EQ(lost.total_ns(), kAwayNs);
    EXPECT_LT(lost.sure_ns, kAwayNs / 100);
  }
}

TEST(LaneHistory, AStopOutweighsASleepHoweverManyTurnsCameBefore) {
  const LostTime stopped = lost_in_call(timeline::MarkKind::blocked, 800, true);
  EXPECT_TRUE(stopped.stopped);
  EXPECT_EQ(stopped.sure_ns, kAwayNs);
  EXPECT_GT(stopped.weight_ns(), lost_in_call(timeline::MarkKind::blocked, 0, false).weight_ns());
}

// A thread sleeps, and its watchdog looks at it ever more seldom, but for the time of one stop.
void sleep_through_a_stop(timeline::Segment& segment, std::uint64_t stopped_at,
                          std::uint64_t continued_at, bool stop_is_sampled) {
  using Kind = timeline::Sample::Kind;
  constexpr std::uint64_t kBack = kMilli + kAwayNs;
  const auto look = [&](std::uint64_t ticks, Kind kind) {
    segment.watched.samples.add(
        [&](auto& sample) { sample.header = {.ticks = ticks, .kind = kind}; });
  };
  for (std::uint64_t at = 3 * kMilli; at < kBack; at += std::max<Nanos>(3 * kMilli, at / 3)) {
    if (stopped_at <= at && at <= continued_at) {
      if (stop_is_sampled) look(at, Kind::stopped);
      at = continued_at + kMicro;
    }
    if (at < kBack) look(at, Kind::blocked);
  }
  segment.watched.continued.push(continued_at);
  segment.lanes[0].marks.push(
      {kBack, kMilli, kAwayNs, timeline::kOtherOps, timeline::MarkKind::blocked});
}

TEST(LaneHistory, ASleepIsNoStopBecauseABriefOneFellInIt) {
  for (std::uint64_t seed = 0; seed < 8 * seed_count(25); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    const bool brief = seed % 2 == 0;
    const Nanos stop_ns = (brief ? kMilli : kAwayNs / 2) + random.up_to(kAwayNs / (brief ? 8 : 2));
    const Nanos stopped_at = kMilli + random.up_to(kAwayNs - stop_ns);
    const mpi_sim::Segments segments(1);
    sleep_through_a_stop(segments[0], stopped_at, stopped_at + stop_ns, random.chance(50));
    const ReadLane read(segments[0]);
    const RunTime from = read.clock.at(kMilli);
    EXPECT_EQ(read.history.lost(from, from + kAwayNs).stopped, !brief);
    const Nanos most_ns = most_stopped_ns(segments[0].watched, read.clock, from, from + kAwayNs);
    EXPECT_GE(most_ns, stop_ns);
    EXPECT_LE(most_ns, stop_ns + kAwayNs / 4 + kMilli);
  }
}

TEST(LaneHistory, StopsThatAreForgottenMayHaveFilledASleep) {
  const mpi_sim::Segments segments(1);
  sleep_through_a_stop(segments[0], kAwayNs - 20 * kMilli, kAwayNs - 10 * kMilli, false);
  auto& continued = segments[0].watched.continued;
  for (std::uint64_t more = decltype(timeline::Watched::continued)::kSize; more > 0; --more)
    continued.push(kAwayNs - more * kMicro);
  const ReadLane read(segments[0]);
  EXPECT_TRUE(read.history.lost(read.clock.at(kMilli), read.clock.at(kAwayNs)).stopped);
}

// As a run of polls does, which is dated from its start.
TEST(LaneHistory, AnEntryThatIsWrittenLateDoesNotPassForTheOneThatItOverwrote) {
  const mpi_sim::Segments segments(1);
  auto& entries = segments[0].lanes[0].entries;
  const auto write_call = [&] {
    entries.push({kMilli + entries.head() * kMicro, 0, timeline::kOtherOps, 0, 0, 0});
  };
  constexpr std::uint64_t kWritten = std::decay_t<decltype(entries)>::kSize + 100;
  while (entries.head() < kWritten) write_call();
  const ReadLane read(segments[0]);
  write_call();
  for (const std::uint64_t position : {kWritten - 10, kWritten - 1, std::uint64_t{101}}) {
    EXPECT_EQ(read.history.seek(read.clock.at(kMilli + position * kMicro)).position, position);
  }
  EXPECT_EQ(read.history.seek(read.clock.at(kMilli + 100 * kMicro)).position, kNoPosition);
}

TEST(LaneHistory, AWideRingKeepsItsLapAndLeavesTheOtherLanesAlone) {
  constexpr std::uint64_t kWritten = timeline::EntryRing::kWideSize + 100;
  const mpi_sim::Segments segments(1);
  segments[0].widen_first_lane();
  for (timeline::Lane& lane : std::span(segments[0].lanes).first(2)) {
    for (std::uint64_t position = 0; position < kWritten; ++position)
      lane.entries.push({kMilli + position * kMicro, 0, timeline::kOtherOps, 0, 0, 0});
  }
  const ReadLane read(segments[0]);
  for (const std::uint64_t position : {kWritten - 1, kWritten / 2, std::uint64_t{100}})
    EXPECT_EQ(read.history.seek(read.clock.at(kMilli + position * kMicro)).position, position);
  EXPECT_EQ(read.history.seek(read.clock.at(kMilli + 99 * kMicro)).position, kNoPosition);
  EXPECT_TRUE(segments[0].lanes[1].entries.lapped(kWritten - timeline::EntryRing::kSize));
}

TEST(LaneHistory, AWaitForThousandsOfPeersIsForTheirWholeGroup) {
  using timeline::Action;
  const mpi_sim::Segments segments(1);
  auto& entries = segments[0].lanes[0].entries;
  entries.push({kMilli, 0, timeline::kOtherOps, 0, 0, 0});
  for (std::uint32_t peer = 0; peer < 2'000; ++peer)
    entries.push({2 * kMilli, timeline::message_key(peer, 7), 0, 1, raw(Action::receive), 1});
  entries.push({2 * kMilli, 0, 0, 0, raw(Action::leave), 0});

  ReadLane read(segments[0]);
  Cursor cursor{read.clock.at(2 * kMilli), entries.head() - 1};
  const Stretch* const call = read.history.step_back(cursor);
  ASSERT_NE(call, nullptr);
  const timeline::Post any{Action::receive, 1,
                           timeline::message_key(timeline::kAnyPeer, timeline::kAnyTag)};
  EXPECT_EQ(call->awaited, std::vector{any});

  ByteWriter out;
  call->exactly.encode(out);
  ByteReader in(out.view());
  const AwaitedMessages sent = AwaitedMessages::decode(in);
  EXPECT_TRUE(sent.may_include(Action::receive, NodeId{1'999}, 7));
  EXPECT_TRUE(sent.may_include(Action::receive, NodeId{1'999}, timeline::kAnyTag));
  EXPECT_FALSE(sent.may_include(Action::receive, NodeId{1'999}, 8));
  EXPECT_FALSE(sent.may_include(Action::receive, NodeId{2'000}, 7));
  EXPECT_FALSE(sent.may_include(Action::send, NodeId{0}, 7));
}

TEST(LaneHistory, AWaitForHundredsOfCollectivesIsForEachOfThem) {
  const mpi_sim::Segments segments(1);
  auto& entries = segments[0].lanes[0].entries;
  entries.push({kMilli, 0, timeline::kOtherOps, 0, 0, 0});
  for (std::uint32_t key = 0; key < 300; ++key)
    entries.push({2 * kMilli, key, 0, 1, raw(timeline::Action::collective), 1});
  entries.push({2 * kMilli, 0, 0, 0, raw(timeline::Action::leave), 0});

  ReadLane read(segments[0]);
  Cursor cursor{read.clock.at(2 * kMilli), entries.head() - 1};
  const Stretch* const call = read.history.step_back(cursor);
  ASSERT_NE(call, nullptr);
  const timeline::Post any{timeline::Action::collective, 1, kAnyCollective};
  EXPECT_EQ(call->awaited, std::vector{any});
  EXPECT_TRUE(call->exactly.may_include_collective(299));
  EXPECT_FALSE(call->exactly.may_include_collective(300));
}

// The kernel takes the core whenever the thread reads its CPU clock.
struct SlicedThread {
  struct Clocks {
    Nanos now_ns = kMilli;
    Nanos away_ns = 0;
    Nanos slice_ns = 0;
  };
  Clocks* clocks;

  [[nodiscard]] std::uint64_t ticks() const { return clocks->now_ns; }
  [[nodiscard]] static std::uint64_t ticks_per_ms() { return kMilli; }
  [[nodiscard]] std::int64_t cpu_ns() const {
    clocks->now_ns += clocks->slice_ns;
    clocks->away_ns += clocks->slice_ns;
    return clocks->now_ns - clocks->away_ns;
  }
  static std::int64_t queued_ns() { return 0; }
  [[nodiscard]] timeline::Switches switches() const { return {0, clocks->away_ns / kMilli}; }
  static void wake_agent() {}
};

TEST(LaneHistory, ACoreLostOnTheWayIntoACallIsNotTakenForTheWorksLoss) {
  const mpi_sim::Segments segments(1);
  SlicedThread::Clocks clocks;
  timeline::LaneWriter lane(segments[0], segments[0].lanes[0], SlicedThread{&clocks});
  lane.start();
  clocks = {7 * kMilli, 4 * kMilli, kMilli};
  lane.enter(timeline::kOtherOps, {timeline::Action::collective});

  const ReadLane read(segments[0]);
  EXPECT_EQ(read.history.lost({kMilli}, {7 * kMilli}).total_ns(), 4 * kMilli);
  EXPECT_EQ(read.history.lost({7 * kMilli}, {8 * kMilli}).sure_ns, kMilli);
}

}  // namespace
}  // namespace lastin::agent
