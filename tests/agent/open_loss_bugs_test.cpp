// As open_cause_bugs_test.cpp, for the time that a rank lost its core.
#include <gtest/gtest.h>

#include "mpi_sim/judge.h"

namespace lastin::mpi_sim {
namespace {

TEST(OpenLossBugs, ALostCoreAfterLongerRunsOfItsOp) {
  const auto charged_us = [](std::uint32_t longer_runs) {
    constexpr std::uint32_t kStep = 102;
    Scenario scenario{.ranks = 4,
                      .ranks_per_host = 4,
                      .step = {{Verb::sendrecv, 2 * kMilli}, {Verb::allreduce, 2 * kMilli}},
                      .steps = 120,
                      .jitter = 0.01};
    for (std::uint32_t step = kStep - longer_runs; step < kStep; ++step)
      scenario.delays.push_back({2 * step, 1, DelayKind::extra_work, 3 * kMilli});
    scenario.delays.push_back({2 * kStep, 1, DelayKind::preempted_at_work, 1'500 * kMicro});
    scenario.common_ns[2 * kStep + 1] = kMilli;
    const Execution execution(scenario);
    Ledger ledger;
    EXPECT_TRUE(Job(execution, ledger).finish());
    Nanos sum_ns = 0;
    ledger.world().records.at(kStep).each_cause(
        [&](const Cause& cause) { sum_ns += cause.charged_to_node() ? cause.excess_ns() : 0; });
    return static_cast<int>(sum_ns / kMicro);
  };
  EXPECT_NEAR(charged_us(1), 1'500, 100);
  RecordProperty("charged_us", charged_us(2));
}

}  // namespace
}  // namespace lastin::mpi_sim
