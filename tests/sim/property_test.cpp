// Random task graphs. A failure prints its workload, which `lastin replay --simulate` runs again.
#include "scenario.h"

namespace lastin::oracle {
namespace {

class RandomGraph : public Scenario {
 protected:
  static Json graph(std::uint64_t steps) {
    const std::uint32_t nodes = 2U << pick(0, 4);
    return random_graph(GetParam(), nodes + GetParam() % nodes, steps);
  }
  // Enough steps for `length_ns`, going by a short run.
  static std::uint64_t steps_in(Nanos length_ns) {
    Trial rehearsal(graph(30), {.settings = {.profile = false}});
    rehearsal.finish();
    return std::max<std::uint64_t>(length_ns * 30 / rehearsal.last_ready_ns("step", 29), 150);
  }
};

TEST_P(RandomGraph, EveryRecordIsRightUnderFaults) {
  Json workload = graph(300);
  add_rough_conditions(workload);
  SCOPED_TRACE(workload.dump());
  Trial trial(workload);
  expect_sound(trial);
}

TEST_P(RandomGraph, EveryRecordIsRightUnderFaultsWhenEachHostHasOneClock) {
  Json workload = graph(300);
  add_rough_conditions(workload);
  workload.erase("clocks");
  workload["simulation"]["clocks"].erase("wander_ppm_s");
  SCOPED_TRACE(workload.dump());
  Trial trial(workload);
  expect_sound(trial);
}

TEST_P(RandomGraph, EveryRecordIsRightWhenManyThingsHappenAtOneInstant) {
  Json workload = graph(100);
  workload["clocks"] = {{"offset_us", 50}, {"drift_ppm", 500}};
  for (Json& op : workload["ops"]) {
    op["us"] = op["us"].get<int>() % 3 * 100;
    op["jitter_us"] = 0;
  }
  SCOPED_TRACE(workload.dump());
  for (const Nanos link_us : {0, 100}) {
    SCOPED_TRACE(testing::Message() << "--link-us " << link_us);
    Trial trial(workload, {.link_ns = link_us * kMicro});
    expect_sound(trial);
  }
}

TEST_P(RandomGraph, JitterAloneIsNoCause) {
  Json workload = graph(steps_in(1'500 * kMilli));
  add_calm_conditions(workload);
  SCOPED_TRACE(workload.dump());
  Trial trial(workload);
  expect_sound(trial);
  const auto has_cause = [](const Record& record) { return record.cause.has_value(); };
  EXPECT_LE(std::ranges::count_if(trial.records(), has_cause) * 100, std::ssize(trial.records()))
      << describe(*std::ranges::find_if(trial.records(), has_cause));
}

// The brute-force answer to "did the barrier wait for it?" is a second run without the delay.
TEST_P(RandomGraph, ADelayIsTheCauseIfAndOnlyIfItHeldTheBarrierUp) {
  const std::uint64_t step = steps_in(1'300 * kMilli) / 60 * 60 + 60;
  Json workload = graph(step + 12);
  add_calm_conditions(workload);
  Trial without(workload);
  without.finish();

  sim::Random random = sim::Random(GetParam()).fork("delay");
  const auto& ops = without.workload().ops;
  const WorkloadOp& op = ops[random.up_to(std::ssize(ops) - 1)];
  const auto node = static_cast<std::uint32_t>(op.on.first + random.up_to(size_of(op.on) - 1));
  workload["delays"] = {delay(op.name, node, step, 1'500 + random.unit() * random.unit() * 20'000)};
  SCOPED_TRACE(workload.dump());
  Trial trial(workload);
  expect_sound(trial);

  bool blamed = false;
  Nanos most_lost_ns = 0;
  for (std::uint64_t generation = step - 4; generation < step + 12; ++generation) {
    const Record& record = trial.records().at(generation);
    const Nanos lost_ns =
        trial.last_ready_ns("step", generation) - without.last_ready_ns("step", generation);
    most_lost_ns = std::max(most_lost_ns, std::abs(lost_ns));
    const bool blames_it = blames(record, CauseKind::op, node, op.name);
    EXPECT_FALSE(blames_it && most_lost_ns == 0) << describe(record);
    blamed = blamed || blames_it;
    ASSERT_TRUE(blamed || lost_ns < kMilli) << lost_ns << " ns lost in " << describe(record);
  }
}

TEST(RunawaySender, HasAChainToTheOpThatAskedForItsMail) {
  Trial trial(Json::parse(R"({"nodes": 2, "steps": 22000, "workers": 2, "barriers": {"step": "all"},
    "ops": [{"name": "slow", "us": 1700, "after": [{"op": "quick", "node": 1, "lag": 1}]},
    {"name": "quick", "us": 55, "arrive": "step", "after": [{"barrier": "step", "lag": 1}]}]})"));
  expect_sound(trial);
  EXPECT_TRUE(std::ranges::any_of(trial.records(), [](const Record& record) {
    return record.chains.at(0).links.at(0).delayed_by == DelayedBy::message;
  }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomGraph, seeds(12));
// The delay only reorders a queue that is full either way.
INSTANTIATE_TEST_SUITE_P(FullQueue, RandomGraph, testing::Values(221));
// The delayed op only keeps a worker that its own next run would have had.
INSTANTIATE_TEST_SUITE_P(HarmlessHog, RandomGraph, testing::Values(325));

}  // namespace
}  // namespace lastin::oracle
