#include "timeline/turn_log.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "clock/ticks.h"
#include "timeline/turn_cutter.h"

namespace lastin {
namespace {

void work_for(Nanos cpu_ns) {
  const Nanos until_ns = MachineClock::read_ns(CLOCK_THREAD_CPUTIME_ID) + cpu_ns;
  while (MachineClock::read_ns(CLOCK_THREAD_CPUTIME_ID) < until_ns) {
  }
}

void take_two_turns(const TurnLog& log) {
  const int core = sched_getcpu();
  cpu_set_t only{};
  CPU_SET(core, &only);
  ASSERT_EQ(sched_setaffinity(0, sizeof only, &only), 0);
  const TickClock clock;
  // The publisher's one turn never ends, and is left out by a CPU time from before it began.
  const auto turns_in = [&](Ticks from, Ticks to) {
    std::vector<Turn> turns;
    const auto ask = [&](pid_t thread) {
      const Nanos cpu_ns = thread == gettid() ? MachineClock::read_ns(CLOCK_THREAD_CPUTIME_ID) : 0;
      return TurnLog::ThreadNow{cpu_ns, core + 1};
    };
    log.find(raw(from), raw(to), ask, turns);
    return turns;
  };

  const Ticks began = clock.now();
  TurnLog::sleep_in([] { return 0; });
  const Nanos before_ns = log.cpu_ns();
  work_for(2 * kMilli);
  TurnLog::sleep_in([&] {
    const Ticks asleep = clock.now();
    EXPECT_TRUE(turns_in(asleep, Ticks{Turn::kUnfinished}).empty());
    const std::vector<Turn> turns = turns_in(began, asleep);
    EXPECT_EQ(turns.size(), 1);
    EXPECT_GE(turns.at(0).cpu_ns, 2 * kMilli);
    EXPECT_EQ(turns.at(0).cpu_ns, log.cpu_ns() - before_ns);
    EXPECT_EQ(std::pair(turns.at(0).first_core, turns.at(0).last_core), std::pair(core, core));
    return 0;
  });
  work_for(kMilli);
  const Ticks now = clock.now();
  const std::vector<Turn> unfinished = turns_in(now, now);
  ASSERT_EQ(unfinished.size(), 1);
  EXPECT_EQ(unfinished[0].to_ticks, Turn::kUnfinished);
  EXPECT_GE(unfinished[0].cpu_ns, kMilli);
  EXPECT_EQ(unfinished[0].last_core, core + 1);

  for (int i = 0; i < 10'000; ++i) TurnLog::sleep_in([] { return 0; });
  const std::vector<Turn> kept = turns_in(began, clock.now());
  EXPECT_GT(kept.size(), 500);
  EXPECT_TRUE(std::ranges::is_sorted(kept, std::greater(), &Turn::from_ticks));
}

TEST(TurnLog, ShowsWhenAndWhereAThreadWasAwake) {
  EXPECT_EQ(TurnLog::of(getppid()), nullptr);
  TurnLog::publish();
  const Mapped<TurnLog> log = TurnLog::of(getpid());
  ASSERT_NE(log, nullptr);
  std::thread(take_two_turns, std::cref(*log)).join();
}

TEST(TurnLog, LongWorkIsCutIntoTurnsThatAddUpToIt) {
  const auto is_cut = [] {
    TurnLog::publish();
    TurnLog::take_over();
    const Mapped<TurnLog> log = TurnLog::of(getpid());
    const std::uint64_t began = raw(TickClock().now());
    const auto turns = [&] {
      std::vector<Turn> found;
      const auto ask = [](pid_t /*thread*/) { return TurnLog::ThreadNow{-1}; };
      log->find(began, Turn::kUnfinished, ask, found);
      return found;
    };
    {
      const TurnCutter cutter;
      for (int ms = 0; ms < 5'000 && turns().size() < 5; ++ms) work_for(kMilli);
    }
    Nanos cpu_ns = 0;
    for (const Turn& turn : turns()) cpu_ns += turn.cpu_ns;
    return turns().size() >= 5 && cpu_ns == log->cpu_ns();
  };
  EXPECT_EXIT(_exit(is_cut() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(TurnLog, AsksNothingAboutAThreadThatWasNeverStarted) {
  const auto threads_asked_about = [] {
    TurnLog::publish();
    TurnLog::take_over();
    int asked = 0;
    const auto ask = [&](pid_t /*thread*/) { return ++asked, TurnLog::ThreadNow{}; };
    std::vector<Turn> turns;
    TurnLog::of(getpid())->find(0, Turn::kUnfinished, ask, turns);
    return asked;
  };
  EXPECT_EXIT(_exit(threads_asked_about()), testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace lastin
