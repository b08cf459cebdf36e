// Marks that are out of the ordinary, through the agents of several hosts.
#include <gtest/gtest.h>

#include "mpi_sim/job.h"
#include "mpi_sim/kept_run.h"

namespace lastin::mpi_sim {
namespace {

constexpr std::uint32_t kMarkedSteps = 300;
constexpr std::uint32_t kLateStep = 200;
constexpr std::uint64_t kStray = 99'999'999;

class OddMarks : public testing::TestWithParam<std::uint32_t> {
 protected:
  OddMarks() {
    scenario.ranks = 4;
    scenario.ranks_per_host = GetParam();
    scenario.step = {{Verb::allreduce, 2 * kMilli}, {Verb::allreduce, 10 * kMicro}};
    scenario.steps = kMarkedSteps;
    scenario.delays = {{call_of(kLateStep), 2, DelayKind::extra_work, 30 * kMilli}};
  }

  static std::uint32_t call_of(std::uint32_t step) { return 2 * (step - 1); }
  void mark_all(const std::function<std::uint64_t(std::uint32_t)>& number_of) {
    for (std::uint32_t step = 1; step <= kMarkedSteps; ++step) {
      numbers.push_back(number_of(step));
      scenario.marks.emplace(call_of(step), Mark{numbers.back()});
    }
  }
  [[nodiscard]] std::vector<Record> run() const { return steps_of(scenario).steps; }
  void expect_own_steps() const {
    const std::vector<Record> steps = run();
    ASSERT_EQ(steps.size(), kMarkedSteps);
    for (std::uint32_t i = 0; i < kMarkedSteps; ++i) {
      ASSERT_EQ(raw(steps[i].generation), numbers[i]);
      ASSERT_EQ(raw(steps[i].step->first), 2 * i);
    }
    EXPECT_EQ(steps[kLateStep - 1].cause.value().node, NodeId{2});
  }

  Scenario scenario;
  std::vector<std::uint64_t> numbers;
};

TEST_P(OddMarks, AStallInTheMidstOfAnAgentsTurnLeavesEachStepItsGenerations) {
  mark_all(std::identity());
  for (const Nanos stall_ns : {2 * kMilli, 5 * kMilli}) {
    scenario.stall_before_clock_ns = stall_ns;
    const std::vector<Record> steps = run();
    ASSERT_EQ(steps.size(), kMarkedSteps);
    for (std::uint32_t i = 0; i < kMarkedSteps; ++i) {
      ASSERT_EQ(raw(steps[i].step->first), 2 * i);
      ASSERT_EQ(raw(steps[i].step->last), 2 * i + 1);
    }
  }
}

TEST_P(OddMarks, StrayLargeNumbersChangeNothing) {
  scenario.marks.emplace(call_of(1), Mark{kStray + 1});
  mark_all(std::identity());
  scenario.marks.emplace(call_of(50), Mark{kStray, true, 3});
  scenario.marks.emplace(call_of(100) + 1, Mark{kStray});
  scenario.marks.emplace(call_of(150), Mark{280, true, 1});
  scenario.marks.emplace(call_of(kMarkedSteps - 3), Mark{2 * kStray, true});
  expect_own_steps();
}

TEST_P(OddMarks, LowerNumbersAfterATrueLeapChangeNothing) {
  mark_all([](std::uint32_t step) { return 1'000 + step; });
  for (std::uint32_t step = 1; step <= kMarkedSteps; ++step)
    scenario.marks.emplace(call_of(step) + 1, Mark{step});
  expect_own_steps();
}

TEST_P(OddMarks, ALateRankThatMarksNoStepsLeavesTheNumberInDoubt) {
  for (std::uint32_t step = 1; step <= kMarkedSteps; ++step)
    scenario.marks.emplace(call_of(step), Mark{step, false, 0});
  const std::vector<Record> steps = run();
  ASSERT_EQ(steps.size(), kMarkedSteps);
  for (const Record& step : steps)
    EXPECT_EQ(step.call.source().empty(), raw(step.generation) != kLateStep);
}

INSTANTIATE_TEST_SUITE_P(Steps, OddMarks, testing::Values(1, 4));

}  // namespace
}  // namespace lastin::mpi_sim
