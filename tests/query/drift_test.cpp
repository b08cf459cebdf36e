// An op that becomes slower on all ranks is drift, though its generations have that as a cause.
#include "query/commands/profile/profile.h"
#include "query/commands/top/top.h"
#include "query/costs/op_judge.h"
#include "query/simulated_store.h"
#include "query/steps/step_source.h"

namespace lastin::query {
namespace {

TEST(Drift, OfAllRanksIsNotAlwaysSlow) {
  using mpi_sim::Verb;
  mpi_sim::Scenario scenario{.ranks_per_host = 2,
                             .step = {{Verb::sendrecv, 2 * kMilli}, {Verb::allreduce, kMilli}},
                             .steps = 1'800,
                             .jitter = 0.01};
  for (std::uint32_t step = 0; step < scenario.steps; ++step) {
    scenario.marks.insert({2 * step, {step + 1}});
    if (step > 1'000) scenario.common_ns[2 * step] = 6 * kMilli * (step - 1'000) / 800;
  }
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(mpi_sim::Execution(scenario)), "", "");
  const Json worst = top({&steps, 1}, {.by = By::op}).items.at(0);
  EXPECT_EQ(worst["pattern"], "drift");
  EXPECT_NEAR(worst["lost_ns"], 2.4e9, 0.2e9);
  EXPECT_GT(worst["drift_ns"], 1.8e9);
}

// Its pattern is for tests/e2e/known/test_simulated_figures.py.
TEST(Drift, TwoSpellsOfAllRanksAreChargedInFull) {
  using mpi_sim::Verb;
  mpi_sim::Scenario scenario{.ranks_per_host = 2,
                             .step = {{Verb::sendrecv, 6 * kMilli}, {Verb::allreduce, 3 * kMilli}},
                             .steps = 1'200,
                             .jitter = 0.01};
  for (std::uint32_t step = 0; step < scenario.steps; ++step) {
    scenario.marks.insert({2 * step, {step + 1}});
    if (step - 250 < 100 || step - 1'000 < 100) scenario.common_ns[2 * step + 1] = 8 * kMilli;
  }
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(mpi_sim::Execution(scenario)), "", "");
  const Json worst = top({&steps, 1}, {.by = By::op}).items.at(0);
  EXPECT_NEAR(worst["lost_ns"], 1.6e9, 0.2e9);
  RecordProperty("pattern", worst["pattern"].get<std::string>());
}

// The op recovers in the last slice, of which the range has only the start.
TEST(Drift, OfARangeHasTheTimeThatItsOwnStepsTook) {
  OpTable table{.op = Label("physics")};
  std::vector<Span> spans;
  for (const float run_ns : {5e6F, 5e6F, 15e6F, 15e6F, 7e6F}) {
    RunSums& sums = table.cells.emplace_back(RunSums{.runs = 40, .work_ns = 40 * run_ns});
    sums.path_runs = sums.runs;
    sums.path_ns = sums.work_ns;
    spans.push_back({Generation{40 * spans.size()}, Generation{40 * spans.size() + 40}});
  }
  for (const double last_share : {0.2, 1.0}) {
    const std::vector<double> shares{0, 0, 1, 1, last_share};
    Standing standing;
    judge_op(table, {spans, 0, nullptr, shares}, standing);
    EXPECT_NEAR(standing.excesses.at(0).late_ns, last_share < 1 ? 15e6 : 7e6, 1e3);
  }
}

// The worst op of 300 steps, whose solver needs five more iterations of 2 ms after `longer_from`.
Json worst_op_of_solver(std::uint64_t longer_from, auto number_of) {
  using mpi_sim::Verb;
  mpi_sim::Scenario scenario{.ranks_per_host = 2,
                             .step = {{Verb::sendrecv, 10 * kMilli}, {Verb::allreduce, 2 * kMilli}},
                             .jitter = 0.01};
  for (std::uint64_t step = 1; step <= 300; ++step) {
    scenario.marks.insert({static_cast<std::uint32_t>(scenario.order.size()), {number_of(step)}});
    scenario.order.push_back(0);
    scenario.order.insert(scenario.order.end(), step > longer_from ? 10 : 5, 1);
  }
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(mpi_sim::Execution(scenario)), "", "");
  return top({&steps, 1}, {.by = By::op}).items.at(0);
}

TEST(Drift, OfASolverIsChargedWhicheverNumbersTheMarksSkip) {
  for (const std::uint64_t stride : {1, 5, 60}) {
    const Json worst = worst_op_of_solver(
        100, [&](std::uint64_t step) { return stride * (step > 10 ? step + 1 : step); });
    EXPECT_NEAR(worst["lost_ns"], 2e9, 0.2e9) << stride;
    EXPECT_NEAR(worst["steps"], 200, 20) << stride;
  }
}

TEST(Drift, OfASolverIsChargedWhereverTheMarksLeap) {
  struct Case {
    std::uint64_t longer_from, leap_at, leap;
  };
  for (const Case one :
       {Case{70, 290, 1500}, {100, 290, 20'000}, {100, 20, 20'000}, {100, 150, 5000}}) {
    const Json worst = worst_op_of_solver(one.longer_from, [&](std::uint64_t step) {
      return step + (step > one.leap_at ? one.leap : 0);
    });
    const double lost_ns = 10e6 * static_cast<double>(300 - one.longer_from);
    EXPECT_NEAR(worst["lost_ns"], lost_ns, 0.1 * lost_ns) << one.leap << " after " << one.leap_at;
  }
}

}  // namespace
}  // namespace lastin::query
