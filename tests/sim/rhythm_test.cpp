// Programs whose steps differ in length by design.
#include "scenario.h"

namespace lastin::oracle {
namespace {

class Rhythm : public Scenario {};

// The reader runs five steps ahead, so most of its delay is over when the step that it holds
// begins.
TEST_P(Rhythm, LongerStepsWithOutputHideNoDelayInAnother) {
  Json workload = calm(R"({"nodes": 5, "steps": 300,
    "groups": {"ocean": [0, 3], "reader": [4, 4]}, "barriers": {"step": "ocean"}, "ops": [
    {"name": "forcing", "on": "reader", "us": 1000, "jitter_us": 100,
     "after": [{"barrier": "step", "lag": 5}]},
    {"name": "output", "on": "ocean", "every": 10, "us": 40000, "jitter_us": 100,
     "after": [{"barrier": "step", "lag": 1}]},
    {"name": "advect", "on": "ocean", "us": 10000, "jitter_us": 100, "arrive": "step",
     "after": [{"barrier": "step", "lag": 1}, {"op": "output"}, {"op": "forcing", "node": 4}]}]})");
  const std::uint32_t step = pick(265, 269);
  workload["delays"] = {delay("forcing", 4, step, pick(62'000, 78'000))};
  // With restart files too, the long steps come round only after 230.
  for (const bool restarts : {false, true}) {
    if (restarts) {
      Json restart = workload["ops"][1];
      restart.update({{"name", "restart"}, {"every", 23}});
      workload["ops"][2]["after"].push_back({{"op", "restart"}});
      workload["ops"].insert(workload["ops"].begin(), restart);
    }
    Trial trial(workload);
    expect_sound(trial);
    const Record& record = trial.records().at(step);
    ASSERT_GT(record.duration_ns, 20 * kMilli);
    EXPECT_TRUE(blames(record, CauseKind::op, 4, "forcing")) << restarts;
  }
}

TEST_P(Rhythm, LongerStepsOfManyShortOpsAtNoPeriodHideNoDelayInAnother) {
  Json workload = calm(R"({"nodes": 5, "steps": 300,
    "groups": {"ocean": [0, 3], "reader": [4, 4]}, "barriers": {"step": "ocean"}, "ops": [
    {"name": "forcing", "on": "reader", "us": 1000, "jitter_us": 100,
     "after": [{"barrier": "step", "lag": 5}]}]})");
  Json advect = Json::parse(R"({"name": "advect", "on": "ocean", "us": 10000, "jitter_us": 100,
    "arrive": "step", "after": [{"barrier": "step", "lag": 1}, {"op": "forcing", "node": 4}]})");
  for (int field = 0; field < 40; ++field) {
    const std::string name = "write" + std::to_string(field);
    workload["ops"].push_back({{"name", name},
                               {"on", "ocean"},
                               {"us", 2'000},
                               {"every", field < 20 ? 10 : 23},
                               {"after", Json::array({advect["after"][0]})}});
    advect["after"].push_back({{"op", name}});
  }
  workload["ops"].push_back(advect);
  const std::uint32_t step = pick(265, 269);
  workload["delays"] = {delay("forcing", 4, step, pick(62'000, 78'000))};
  Trial trial(workload);
  expect_sound(trial);
  ASSERT_GT(trial.records().at(step).duration_ns, 20 * kMilli);
  EXPECT_TRUE(blames(trial.records().at(step), CauseKind::op, 4, "forcing"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Rhythm, seeds(4));

}  // namespace
}  // namespace lastin::oracle
