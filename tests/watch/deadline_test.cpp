// How often a thread's alarm rings, in virtual time. A tick is a microsecond.
#include "probe/watch/deadline.h"

#include <gtest/gtest.h>

#include <optional>
#include <random>

#include "probe/watch/sampler.h"
#include "probe/watch/timer_signal.h"

namespace lastin::watch {
namespace {

constexpr std::uint64_t kMs = 1'000;
constexpr std::uint64_t kLookTicks = 80;

struct FakeWatchdog {
  std::uint64_t now = kMs;
  std::uint64_t rings_at = 0;
  int alarms_set = 0;
  std::atomic<std::uint32_t> wanted = 0;
  LookBudget budget;
  timeline::ChoreClock chores{};
};
std::optional<FakeWatchdog> fake;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

bool add_thread(std::uint16_t /*lane*/, const Progress& /*progress*/) { return true; }
void remove_thread(std::uint16_t /*lane*/) {}
void set_alarm(std::uint16_t /*lane*/, std::uint64_t in_ticks) {
  fake->rings_at = fake->now + in_ticks;
  ++fake->alarms_set;
}
std::uint64_t ticks_per_ms() { return kMs; }
const LookBudget& look_budget() { return fake->budget; }
const timeline::ChoreClock& chore_clock() { return fake->chores; }
void on_progress(std::uint16_t /*lane*/) {}
void begin_long_stretch(std::uint16_t /*lane*/, std::uint64_t /*ticks*/,
                        std::uint64_t /*usual_ticks*/, std::uint64_t /*due_in_ticks*/) {}
void end_long_stretch(std::uint16_t /*lane*/) {}

namespace {

class Alarms : public testing::Test {
 protected:
  Alarms() {
    fake.emplace().budget.begin(kMs, fake->wanted);
    deadline_.watch(0);
  }

  // These two return whether the alarm rang in that stretch.
  bool work(std::uint64_t ticks) { return stretch(false, ticks); }
  bool wait(std::uint64_t ticks) { return stretch(true, ticks); }
  std::uint64_t up_to(std::uint64_t most) { return random_() % (most + 1); }

 private:
  bool stretch(bool call, std::uint64_t ticks) {
    deadline_.begin(op_, call, fake->now, std::exchange(ended_ticks_, ticks));
    const bool rings = fake->rings_at < fake->now + ticks;
    if (rings && !call) fake->budget.spend(fake->rings_at, kLookTicks);
    fake->now += ticks;
    return rings;
  }

  // What is known of an op outlives a Deadline, so each test has a new one.
  static inline timeline::OpIndex ops_ = 1;  // NOLINT(*-avoid-non-const-global-variables)
  timeline::OpIndex op_ = ++ops_;
  Deadline deadline_;
  std::uint64_t ended_ticks_ = 0;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc*): the counts must repeat.
};

TEST_F(Alarms, DoNotRingForARankThatOnlyWaits) {
  int rings = 0;
  for (int step = 0; step < 2'000; ++step) {
    work(1'500);
    rings += wait(up_to(9) == 0 ? 20 * kMs : 10) ? 1 : 0;
  }
  EXPECT_LE(rings, 3);
}

TEST_F(Alarms, AreNotSetForEachOfASolversCallsBecauseOneWaited) {
  for (int sum = 0; sum < 50'000; ++sum) {
    work(15);
    wait(sum % 5'000 == 0 ? 20 * kMs : 5);
  }
  EXPECT_LE(fake->alarms_set, 650) << "in one second of sums";
}

TEST_F(Alarms, AreSetOnceForALongOpAndItsExchange) {
  for (int step = 0; step < 1'000; ++step) {
    work(2'400 + up_to(50));
    wait(step == 10 ? 20 * kMs : 20);
  }
  EXPECT_LE(fake->alarms_set, 1'050);
  EXPECT_TRUE(work(2'400) || wait(5 * kMs)) << "and still ring after it";
}

TEST_F(Alarms, AreSetOnceForThemAlsoWhileLooksAreOverBudget) {
  for (int step = 0; step < 1'000; ++step) {
    fake->budget.spend(fake->now, 20 * kMs);
    work(2'400 + up_to(50));
    wait(20);
  }
  EXPECT_LE(fake->alarms_set, 1'050);
}

TEST_F(Alarms, ArePushedBackAtTheMomentsOfTheRunsClock) {
  fake->chores.set(777, 8 * kMs);
  work(10);
  for (int sum = 0; sum < 5'000; ++sum) {
    const int before = fake->alarms_set;
    const std::uint64_t began = fake->now;
    wait(5);
    work(10);
    ASSERT_TRUE(fake->alarms_set == before || (began + 2 * kMs + 5 - 777) % (2 * kMs) < 15)
        << began;
  }
  EXPECT_GE(fake->alarms_set, 37);
}

TEST_F(Alarms, RingForADelayAndNotWithinAnOpsUsualSpread) {
  int needless = 0;
  for (int step = 0; step < 200; ++step) {
    const bool delayed = step > 30 && step % 5 == 0;
    const bool rang = work(40 * kMs + up_to(12 * kMs) + (delayed ? 45 * kMs : 0));
    wait(10);
    EXPECT_TRUE(rang || !delayed) << step;
    needless += rang && !delayed && step > 30 ? 1 : 0;
  }
  EXPECT_LE(needless, 5);
}

TEST_F(Alarms, RingForEachOfManySmallDelaysInASteadyOpIfTheAgentWantsThem) {
  for (int step = 0; step < 3'000; ++step) {
    const bool delayed = step > 3 && step % 3 == 0;
    const bool rang = work(10 * kMs + up_to(200) + (delayed ? 8 * kMs : 0));
    wait(10);
    ASSERT_TRUE(step <= 3 || rang == delayed) << step;
    fake->wanted += delayed ? 1 : 0;
  }
}

// One op in ten is late by up to 12 ms, which is over 30 times a second.
TEST_F(Alarms, GoToTheLargestLossesInANoisyJob) {
  int rings = 0;
  for (int step = 0; fake->now < 100'000 * kMs; ++step) {
    const bool delayed = step % 1'000 == 999;
    const std::uint64_t noise_ticks = up_to(9) == 0 ? up_to(12 * kMs) : 0;
    const bool rang = work(2'200 + (delayed ? 25 * kMs : noise_ticks));
    wait(10);
    EXPECT_TRUE(rang || !delayed) << step;
    rings += rang ? 1 : 0;
  }
  EXPECT_LE(rings, 500) << "in 100 seconds";
}

// How often a delay is looked at, if the first look gives a sample and the agent wants it.
int looks_at(std::uint64_t delay_ticks) {
  int looks = 0;
  for (std::uint64_t overdue = 0; overdue < delay_ticks; ++looks) {
    fake->budget.spend(fake->now + overdue, kLookTicks);
    overdue += fake->budget.next_look_in_ticks(fake->now + overdue, overdue, true);
  }
  ++fake->wanted;
  return looks;
}

TEST_F(Alarms, RingOftenInARareDelayAndOnceInACommonOne) {
  for (int delay = 0; delay < 200; ++delay, fake->now += 2'000 * kMs)
    ASSERT_EQ(looks_at(15 * kMs), 5);
  int looks = 0;
  for (int delay = 0; delay < 1'000; ++delay, fake->now += 100 * kMs) looks += looks_at(15 * kMs);
  EXPECT_LE(looks, 1'100);
  EXPECT_EQ(fake->budget.next_look_in_ticks(fake->now, 0, false), 3 * kMs)
      << "until it has a sample";
}

}  // namespace
}  // namespace lastin::watch
