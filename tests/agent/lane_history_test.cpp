#include "agent/timelines/lane_history.h"

#include <gtest/gtest.h>

#include "mpi_sim/segments.h"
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
