// Delays that their rank takes for routine, since an earlier stop has raised their op's mean.
#include <gmock/gmock.h>

#include "mpi_sim/judge.h"

namespace lastin::mpi_sim {
namespace {

// Twenty brief ops vary together by 10 ms, so no generation's length shows a brief delay.
Scenario with_brief_delays_after_a_long_stop() {
  constexpr std::uint32_t kCalls = 21;
  Scenario scenario{.ranks = 4,
                    .ranks_per_host = 2,
                    .step = std::vector<Statement>(kCalls, {Verb::sendrecv, 100 * kMicro}),
                    .steps = 2'000,
                    .delays = {{kCalls * 200, 3, DelayKind::stopped_at_work, 5 * kSecond}},
                    .wide_rings = true};
  scenario.step.back().verb = Verb::allreduce;
  sim::Random random(1);
  for (std::uint32_t step = 0; step < scenario.steps; ++step) {
    const Nanos more_ns = random.up_to(500 * kMicro);
    for (std::uint32_t call = 1; call < kCalls; ++call)
      scenario.common_ns[kCalls * step + call] = more_ns;
    if (step > 200 && step % 20 == 0)
      scenario.delays.push_back({kCalls * step, 3, DelayKind::extra_work, 1'200 * kMicro});
  }
  return scenario;
}

TEST(RaisedMeans, HideNoDelayFromAnAgentOrItsSuccessor) {
  const Execution execution(with_brief_delays_after_a_long_stop());
  for (const SimTime killed : {SimTime::never(), SimTime{12 * kSecond}}) {
    Ledger ledger;
    Job job(execution, ledger, {.kills = {{NodeId{2}, killed}}});
    EXPECT_TRUE(job.finish());
    const Findings findings = judge(execution, job, ledger);
    EXPECT_THAT(findings.complaints, testing::IsEmpty());
    EXPECT_EQ(findings.named, execution.scenario().delays.size());
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
