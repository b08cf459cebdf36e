// Programs whose steps are still partly wrong. Each test holds what is right, and records
// the rest for tests/e2e/known/test_steps.py.
#include "steps_fixture.h"

namespace lastin::agent {
namespace {

using OpenStepBugs = StepsTest;

TEST_F(OpenStepBugs, OutputEarlyInAStep) {
  for (int n = 1; n <= 100; ++n) {
    const bool writes = n % 25 == 10;
    if (writes) call("main:7 > output:4 > MPI_Allgather", 62 * kMilli);
    call(kCfl, (writes ? 8 : 10) * kMilli);
  }
  ASSERT_EQ(end(), 100U);
  EXPECT_EQ(slow_steps(), 4);
  RecordProperty("in_its_own_step", is_slow(step(60)) ? 1 : 0);
}

TEST_F(OpenStepBugs, ALastStepWithNoMessagesAfterSeveralCollectives) {
  const Link halo{NodeId{1}, Label("advect"), OpId{}, 2 * kMilli};
  for (int n = 1; n <= 30; ++n) {
    n == 1 ? call(kCfl, 10 * kMicro) : walk(kCfl, {{halo, halo, halo, halo}}, 8 * kMilli);
    call("main:9 > MPI_Allreduce", 3 * kMicro);
  }
  walk("main:20 > MPI_Barrier", {NodeId{1}, Label("advect"), OpId{}, 8 * kMilli});
  const std::size_t steps = close();
  ASSERT_GE(steps, 29U);
  RecordProperty("is_told",
                 steps == 30 || step(steps).call.source().ends_with("sent no messages") ? 1 : 0);
}

TEST_F(OpenStepBugs, SmallLossesOfAllRanksInManyOps) {
  constexpr std::uint32_t kOps = 10;
  mpi_sim::Scenario scenario{.ranks_per_host = 2, .steps = 100, .jitter = 0.02};
  scenario.step.resize(kOps, {mpi_sim::Verb::sendrecv, 500 * kMicro});
  scenario.step.push_back({mpi_sim::Verb::allreduce, kMicro});
  for (std::uint32_t n = 1; n <= scenario.steps; ++n)
    scenario.marks.emplace((n - 1) * (kOps + 1), mpi_sim::Mark{n});
  for (std::uint32_t op = 0; op < kOps; ++op)
    scenario.common_ns[79 * (kOps + 1) + op] = 400 * kMicro;
  kept = steps_of(scenario);
  EXPECT_NEAR(step(80).duration_ns - step(79).duration_ns, 4 * kMilli, 200 * kMicro);
  Nanos charged_ns = 0;
  step(80).each_cause([&](const Cause& cause) { charged_ns += cause.excess_ns(); });
  RecordProperty("charged_us", static_cast<int>(charged_ns / kMicro));
}

}  // namespace
}  // namespace lastin::agent
