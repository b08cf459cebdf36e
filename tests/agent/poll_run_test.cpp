#include "timeline/poll_run.h"

#include <gtest/gtest.h>

namespace lastin::timeline {
namespace {

// A tick is a nanosecond, and a poll takes 100.
struct Poller {
  static constexpr std::uint64_t kBegan = 1'000;

  void poll(std::uint64_t place, std::uint64_t lost = 0) {
    run.reach(now, lost, 1'000'000);
    run.poll_at(place);
    run.failed(now += 100);
  }
  void loop(std::uint64_t place, std::uint64_t on_cpu, std::uint64_t lost = 0, bool slept = false) {
    poll(place);
    for (int i = 0; i < 100; ++i) {
      now += on_cpu + lost;
      if (slept) run.slept(lost);
      poll(place, lost);
    }
  }

  PollRun run;
  std::uint64_t now = kBegan;
};

TEST(PollRun, ALoopThatEndsWithItsOwnPollWaitedWhateverItDidMeanwhile) {
  Poller poller;
  poller.loop(1, 200'000);
  EXPECT_EQ(poller.run.wait_for_poll_from_ticks(), Poller::kBegan);
}

// A virtual machine's stall can count as time on the CPU.
TEST(PollRun, TimeInsideAPollIsNoWorkBetweenPolls) {
  constexpr std::uint64_t kLong = 5'000'000;
  Poller poller;
  poller.poll(1);
  poller.run.failed(poller.now += kLong);
  poller.poll(1);
  EXPECT_EQ(poller.run.wait_for_poll_from_ticks(), Poller::kBegan);
  poller.run.succeeded();
  EXPECT_FALSE(poller.run.reach(poller.now += 2 * kLong, 0, 1'000'000));
  poller.poll(1);
  EXPECT_TRUE(poller.run.reach(poller.now + 4 * kLong, 0, 1'000'000));
}

TEST(PollRun, StallsBetweenPollsDoNotMakeWorkOfTheWaitBeforeThem) {
  for (const std::uint64_t backoff : {5'000, 30'000}) {
    Poller poller;
    poller.loop(1, backoff);
    for (int stall = 0; stall < 2; ++stall) {
      poller.now += 4'000'000;
      poller.poll(1);
      EXPECT_EQ(poller.run.latest_work_ticks(), 4'000'000);
    }
    EXPECT_EQ(poller.run.wait_for_poll_from_ticks(), Poller::kBegan);
    EXPECT_EQ(poller.run.work_in_wait_ticks(), 8'000'000);
    poller.poll(2);
    EXPECT_GT(poller.run.wait_for_poll_from_ticks(), poller.now - 1'000);
    EXPECT_EQ(poller.run.work_in_wait_ticks(), 0);
  }
}

TEST(PollRun, AStallAfterTheLastPollDoesNotPartItFromTheCallThatFollows) {
  const auto adjoins = [](std::uint64_t on_cpu, std::uint64_t lost) {
    Poller poller;
    poller.loop(1, 10'000);
    poller.run.reach(poller.now + on_cpu + lost, lost, 1'000'000);
    return poller.run.adjoins();
  };
  EXPECT_TRUE(adjoins(100'000, 3'000'000));
  EXPECT_FALSE(adjoins(500'000, 0));
}

TEST(PollRun, LongPiecesOfWorkWithAFewPollsBetweenAreNoWait) {
  Poller poller;
  for (int piece = 0; piece < 100; ++piece) {
    poller.now += 2'000'000;
    poller.loop(1, 50);
    EXPECT_GT(poller.run.wait_for_poll_from_ticks(), poller.now - 20'000);
  }
}

TEST(PollRun, WorkIsNoPartOfTheWaitAfterItEvenOnASharedCore) {
  for (const std::uint64_t lost : {0, 600'000}) {
    Poller poller;
    poller.loop(1, 200'000, lost);
    EXPECT_EQ(poller.run.wait_for_call_from_ticks(), poller.now - 100);
    const std::uint64_t worked_until = poller.now;
    poller.loop(2, 50);
    EXPECT_EQ(poller.run.wait_for_poll_from_ticks(), worked_until);
  }
}

TEST(PollRun, ALoopThatOnlyPollsOrSleepsIsPartOfTheWaitAfterIt) {
  for (const std::uint64_t slept : {0, 200'000}) {
    Poller poller;
    poller.loop(1, 5'000, slept, true);
    EXPECT_EQ(poller.run.wait_for_call_from_ticks(), Poller::kBegan);
    poller.poll(2);
    EXPECT_EQ(poller.run.wait_for_poll_from_ticks(), Poller::kBegan);
  }
}

}  // namespace
}  // namespace lastin::timeline
