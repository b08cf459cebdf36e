// Who is charged for an output of many short ops.
#include <gtest/gtest.h>

#include "mpi_sim/job.h"
#include "mpi_sim/judge.h"

namespace lastin::mpi_sim {
namespace {

// Each wait for the slow rank is too short to be followed, so the path hardly has that rank.
TEST(SeldomWork, IsChargedToItsSlowRankOnWhicheverHost) {
  constexpr std::uint32_t kStepsBefore = 60;
  constexpr std::uint32_t kOutputCalls = 1'000;
  constexpr std::uint32_t kOutputOps = 10;
  constexpr Nanos kMoreNs = 4 * kMicro;
  for (const auto& [slow, ranks_per_host] :
       {std::pair(3U, 32U), {12U, 32U}, {30U, 32U}, {3U, 8U}, {12U, 8U}, {30U, 8U}, {17U, 1U}}) {
    SCOPED_TRACE(ranks_per_host);
    Scenario scenario{.ranks = 32, .ranks_per_host = ranks_per_host};
    scenario.step = {{Verb::sendrecv, 4 * kMicro}, {Verb::allreduce, 2 * kMilli}};
    scenario.step.resize(2 + kOutputOps, {Verb::sendrecv, 4 * kMicro, 0, 1, "output"});
    const auto run_steps = [&](std::uint32_t steps) {
      while (steps-- > 0) scenario.order.insert(scenario.order.end(), {0, 1});
    };
    run_steps(kStepsBefore);
    for (std::uint32_t call = 0; call < kOutputCalls; ++call) {
      scenario.order.push_back(2 + call % kOutputOps);
      scenario.delays.push_back({2 * kStepsBefore + call, slow, DelayKind::extra_work, kMoreNs});
    }
    run_steps(10);
    const Execution execution(scenario);
    Ledger ledger;
    ASSERT_TRUE(Job(execution, ledger).finish());

    std::map<NodeId, Nanos> charged_ns;
    ledger.world().records.at(kStepsBefore).each_cause([&](const Cause& cause) {
      if (cause.charged_to_node()) charged_ns[cause.node] += cause.excess_ns();
    });
    EXPECT_NEAR(charged_ns[NodeId{slow}], kOutputCalls * kMoreNs, 500 * kMicro) << slow;
    EXPECT_EQ(charged_ns.size(), 1U) << slow;
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
