// Generations that trigger faster than their chains can be followed.
#include "scenario.h"

namespace lastin::oracle {
namespace {

TEST(Burst, IsSavedWholeAndItsDelaysKeepTheirChains) {
  Json workload = Json::parse(R"({"nodes": 2, "steps": 40000, "barriers": {"step": "all"},
    "ops": [{"name": "work", "us": 1, "jitter_us": 0.5, "after": [{"op": "sum", "lag": 1}]},
    {"name": "pack", "us": 0.2, "after": [{"op": "work"}]},
    {"name": "scale", "us": 0.2, "after": [{"op": "pack"}]},
    {"name": "check", "us": 0.2, "after": [{"op": "scale"}]},
    {"name": "sum", "us": 0.2, "after": [{"op": "check"}], "arrive": "step"}],
    "simulation": {"nodes_per_host": 1}})");
  constexpr std::array kDelayedSteps{20'000U, 39'000U};
  for (const std::uint32_t step : kDelayedSteps)
    workload["delays"].push_back(delay("work", 1, step, 30'000));
  Trial trial(workload,
              {.link_ns = 2 * kMilli, .settings = {.buffer_records = 16'384}, .is_burst = true});
  const Findings findings = trial.finish();
  EXPECT_THAT(findings.complaints, testing::IsEmpty());
  EXPECT_GT(findings.unwalked, 0);
  for (const std::uint32_t step : kDelayedSteps)
    EXPECT_TRUE(blames(trial.records().at(step), CauseKind::op, 1, "work"));
}

// Each delay is worth a question to the peers, whose answers take ten times as long.
TEST(Burst, OfMoreDelaysThanPeersCanBeAskedAboutIsSavedWhole) {
  Json workload = Json::parse(R"({"nodes": 2, "steps": 8000, "barriers": {"step": "all"},
    "ops": [{"name": "work", "us": 50, "arrive": "step"}], "simulation": {"nodes_per_host": 1}})");
  for (int step = 2'000; step < 8'000; step += 4) {
    for (const std::uint32_t node : {0, 1})
      workload["delays"].push_back(delay("work", node, step, step % 8 == 0 ? 1'100 : 2'500));
  }
  constexpr std::uint64_t kSlowest = 7'001;
  workload["delays"].push_back(delay("work", 1, kSlowest, 100'000));
  Trial trial(workload,
              {.link_ns = 10 * kMilli, .settings = {.buffer_records = 4'096}, .is_burst = true});
  EXPECT_THAT(trial.finish().complaints, testing::IsEmpty());
  Nanos charged_ns = 0;
  for (const Record& record : trial.records()) {
    record.each_cause([&](const Cause& cause) {
      if (cause.kind == CauseKind::op && cause.charged_to_node()) charged_ns += cause.excess_ns();
    });
  }
  EXPECT_NEAR(charged_ns, 100e6, 1e6);
  EXPECT_TRUE(blames(trial.records().at(kSlowest), CauseKind::op, 1, "work"));
}

}  // namespace
}  // namespace lastin::oracle
