// Random models of physics, halos and a solver, whose steps are judged by what was done to them.
#include <gtest/gtest.h>

#include "mpi_sim/job.h"
#include "mpi_sim/kept_run.h"
#include "store/log/summary.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

constexpr std::uint32_t kModelSteps = 150;
constexpr std::uint32_t kOneIsLate = 100;
constexpr std::uint32_t kAllAreSlow = 120;

// A check, physics, and a solver whose iterations are all one call. The scripted probe has a site
// for each statement, so the solver is the scenario's loop and the physics is added to it.
struct Model {
  explicit Model(std::uint64_t seed) {
    sim::Random random(seed);
    const auto pick = [&](std::uint32_t choices) {
      return static_cast<std::uint32_t>(random.up_to(choices - 1));
    };
    scenario.ranks = 2U << pick(3);
    scenario.ranks_per_host = std::min(1U << pick(4), scenario.ranks);
    scenario.conditions.seed = seed;
    const bool halo = pick(2) == 0;
    if (halo) scenario.step.push_back({Verb::sendrecv, 3 * kMicro});
    scenario.step.push_back({Verb::allreduce, (20 + pick(60)) * kMicro});
    const auto each = static_cast<std::uint32_t>(scenario.step.size());
    const Nanos physics_ns = (8 + pick(20)) * kMilli;
    const std::uint32_t variety = 1 + pick(2) * 5;
    slow_ns = (200 + pick(600)) * kMicro;
    late_rank = pick(scenario.ranks);
    std::uint32_t iterations = 0;
    for (std::uint32_t step = 1; step <= kModelSteps; ++step) {
      const auto work_of = [&](std::uint32_t i) { return (iterations + i + 1) * each - 1; };
      scenario.common_ns[iterations * each] = physics_ns;
      if (step == kOneIsLate)
        scenario.delays = {{work_of(pick(10)), late_rank, DelayKind::extra_work, kLateNs}};
      for (std::uint32_t i = 1; step == kAllAreSlow && i <= kSlowRuns; ++i)
        scenario.common_ns[work_of(i)] = slow_ns;
      iterations += 30 + pick(variety);
    }
    scenario.steps = iterations;
  }

  static constexpr Nanos kLateNs = 20 * kMilli;
  static constexpr std::uint32_t kSlowRuns = 25;
  Scenario scenario;
  Nanos slow_ns = 0;
  std::uint32_t late_rank = 0;
};

void check_step(const Model& model, const Record& step) {
  Nanos in_all_ns = 0;
  Nanos on_ranks_ns = 0;
  Nanos on_all_ns = 0;
  step.each_cause([&](const Cause& cause) {
    in_all_ns += cause.excess_ns();
    if (cause.charged_to_node()) on_ranks_ns += cause.excess_ns();
    if (cause.scope == CauseScope::all) on_all_ns += cause.excess_ns();
  });
  EXPECT_LE(in_all_ns, std::max<Nanos>(beyond_usual_ns(step), 0));
  if (raw(step.generation) == kOneIsLate) {
    const Cause cause = step.cause.value();
    EXPECT_TRUE(cause.charged_to_node());
    EXPECT_EQ(raw(cause.node), model.late_rank);
    EXPECT_GT(cause.excess_ns(), std::min(Model::kLateNs, beyond_usual_ns(step)) * 9 / 10);
  } else if (raw(step.generation) == kAllAreSlow) {
    EXPECT_GT(on_all_ns, Model::kSlowRuns * model.slow_ns * 8 / 10);
    EXPECT_LT(on_ranks_ns, on_all_ns / 10);
  } else if (raw(step.generation) > 1) {  // The first holds the program's start.
    EXPECT_LT(in_all_ns, kMilli);
  }
}

TEST(StepModels, HaveTheirOwnNumbersAndOnlyTheirTrueCauses) {
  for (std::uint64_t seed = 0; seed < std::max<std::uint64_t>(seed_count(16), 2); ++seed) {
    const Model model(seed);
    SCOPED_TRACE(describe(model.scenario));
    const std::vector<Record> steps = steps_of(model.scenario).steps;
    ASSERT_EQ(steps.size(), kModelSteps) << seed;
    for (const Record& step : steps) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << raw(step.generation));
      check_step(model, step);
    }
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
