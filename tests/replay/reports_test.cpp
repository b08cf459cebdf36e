#include <gtest/gtest.h>
#include <unistd.h>

#include <sstream>

#include "replay/step_timer.h"
#include "replay/truth.h"

namespace lastin {
namespace {

TEST(StepTimer, LeavesOutTheFirstTenthAndOpsThatRunAhead) {
  const Workload workload = parse_workload(
      R"({"nodes": 2, "steps": 1000, "ops": [{"name": "free"}, {"name": "paced"}]})");
  StepTimer timer(workload);
  for (std::uint64_t step = 0; step < 1'000; ++step) timer.op_ended(0, step, 0);
  Nanos now_ns = 0;
  for (std::uint64_t step = 0; step < 1'000; ++step) {
    now_ns += step < 100 ? kSecond : step % 50 == 0 ? 51 * kMilli : kMilli;
    timer.op_ended(1, step, now_ns);
  }
  EXPECT_EQ(timer.steps_over(), 1'000);
  EXPECT_EQ(timer.times().mean_ns, 2 * kMilli);
  EXPECT_NEAR(timer.times().p99_ns, 51 * kMilli, 51 * kMilli / 2'000.0);
}

TEST(StepTimer, SpreadsTimeOverStepsWithoutAnOp) {
  const Workload workload = parse_workload(R"({"nodes": 3, "steps": 100, "groups": {"g": [1, 2]},
      "ops": [{"name": "rare", "on": "g", "every": 10}]})");
  EXPECT_EQ(StepTimer::timing_node(workload), 1);
  StepTimer timer(workload);
  for (Nanos step = 0; step < 100; step += 10) timer.op_ended(0, step, (step + 10) * kMicro);
  EXPECT_EQ(timer.times().mean_ns, kMicro);
}

TEST(TruthWriter, KeepsTheEightLatestOfEachWholeGeneration) {
  const Workload workload = parse_workload(R"({"nodes": 10, "steps": 2, "barriers": {"a\"b": "all"},
      "ops": [{"name": "op", "arrive": "a\"b"}]})");
  const std::string path = testing::TempDir() + "truth" + std::to_string(getpid());
  std::ofstream(path) << "from an earlier run\n";
  TruthWriter writer(workload, path);
  for (std::uint32_t node = 0; node < 10; ++node) {
    writer.add({0, node, 0, node * 3 % 10});
    if (node != 4) writer.add({0, node, 1, 100});
  }
  writer.close();
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  std::filesystem::remove(path);
  EXPECT_EQ(text.str(), R"({"barrier":"a\"b","generation":0,"ready":)"
                        "[[3,9],[6,8],[9,7],[2,6],[5,5],[8,4],[1,3],[4,2]]}\n");
}

}  // namespace
}  // namespace lastin
