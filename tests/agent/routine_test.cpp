// Long stretches that stay in a rank's ring give the same answers as those that are copied.
#include <gtest/gtest.h>

#include "agent/timelines/lane_history.h"
#include "mpi_sim/job.h"
#include "mpi_sim/judge.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

std::vector<Record> records_of(Scenario scenario, bool wide_rings) {
  scenario.wide_rings = wide_rings;
  const Execution execution(std::move(scenario));
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger).finish());
  std::vector<Record> records;
  for (const auto& [barrier, log] : ledger.logs())
    records.insert(records.end(), log.records.begin(), log.records.end());
  // These would be compared by their addresses.
  for (Record& record : records) {
    for (Chain& chain : record.chains) {
      for (Link& link : chain.links) link.activity.reset();
    }
  }
  return records;
}

TEST(RoutineStretches, GiveTheSameRecordsAsCopiedOnes) {
  for (std::uint64_t seed = 0; seed < seed_count(20); ++seed) {
    const Scenario scenario = random_scenario(seed, 6, 20'000, Weather::calm);
    const std::vector<Record> wide = records_of(scenario, true);
    const std::vector<Record> narrow = records_of(scenario, false);
    const auto different = std::ranges::mismatch(wide, narrow).in1;
    EXPECT_TRUE(wide == narrow) << "from record " << different - wide.begin() << " of seed "
                                << seed;
  }
}

// A thread whose ops take 0.6 ms, and its agent. A tick is a nanosecond.
class SteadyLane : public testing::Test {
 protected:
  static constexpr Nanos kOpNs = 600 * kMicro;

  struct System {
    [[nodiscard]] std::uint64_t ticks() const { return *now; }
    static std::uint64_t ticks_per_ms() { return kMilli; }
    [[nodiscard]] std::int64_t cpu_ns() const { return static_cast<Nanos>(*now); }
    static std::int64_t queued_ns() { return 0; }
    static timeline::Switches switches() { return {}; }
    static void wake_agent() {}
    const std::uint64_t* now;
  };

  SteadyLane() { writer_.start(); }

  void run(std::uint64_t ops, Nanos length_ns = kOpNs) {
    for (; ops > 0; --ops) {
      now_ += length_ns;
      writer_.enter(timeline::kOtherOps, {});
      writer_.pass();
    }
  }
  // Returns how many stretches it copied.
  std::size_t take_turn() {
    history.snapshot();
    clock.advance({now_, LocalTime{static_cast<Nanos>(now_)}});
    std::vector<agent::Loss*> preempted;
    return history.keep_marks(preempted).size();
  }
  [[nodiscard]] agent::RunTime end_of(std::uint64_t op) const { return clock.at((op + 1) * kOpNs); }

 private:
  timeline::Segment& widened() {
    memory_[0].widen_first_lane();
    return memory_[0];
  }

  std::uint64_t now_ = 0;
  Segments memory_{1};
  timeline::LaneWriter<System> writer_{widened(), memory_[0].lanes[0], {&now_}};

 protected:
  agent::RunClock clock{{0, LocalTime{}}, true};
  agent::LaneHistory history{memory_[0], 0, clock};
};

TEST_F(SteadyLane, HasOnlyItsDelaysCopiedAndAllItsStretchesKept) {
  run(100);
  take_turn();
  run(200);
  run(1, 3 * kMilli);
  run(200);
  EXPECT_EQ(take_turn(), 1);
  const auto kept = history.kept(end_of(99), clock.horizon());
  ASSERT_EQ(kept.size(), 401);
  EXPECT_TRUE(std::ranges::is_sorted(kept, {}, &agent::Stretch::to));
  EXPECT_NEAR(kept[200].to - kept[200].from, 3 * kMilli, 10);
  EXPECT_EQ(history.kept_times({}, end_of(299), 10).back().to, end_of(299));
}

TEST_F(SteadyLane, CopiesNoStretchThatItsCallerDoesNotWant) {
  run(100);
  run(1, 3 * kMilli);
  run(100);
  take_turn();
  const auto only = [&](bool wanted) {
    return history.kept_times({}, clock.horizon(), 512, [=](timeline::OpIndex) { return wanted; });
  };
  EXPECT_EQ(only(false).data(), history.notable({}, clock.horizon()).data());
  EXPECT_EQ(only(true).size(), history.kept({}, clock.horizon()).size());
}

TEST_F(SteadyLane, SaysWhereItsStretchesWereOverwrittenEvenInTheMidstOfATurn) {
  run(timeline::RoutineRing::kSize);
  take_turn();
  EXPECT_FALSE(history.may_lack_marks(end_of(99), end_of(100)));
  run(1'000);
  EXPECT_TRUE(history.kept(end_of(99), end_of(100)).empty());
  EXPECT_TRUE(history.may_lack_marks(end_of(99), end_of(100)));
  EXPECT_EQ(history.kept(end_of(1'999), end_of(2'000)).size(), 1);
  EXPECT_FALSE(history.may_lack_marks(end_of(1'999), end_of(2'000)));
}

}  // namespace
}  // namespace lastin::mpi_sim
