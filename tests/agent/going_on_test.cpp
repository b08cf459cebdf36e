// Recording goes on for as long as some ranks work, whatever has become of the others.
#include <gmock/gmock.h>

#include "mpi_sim/judge.h"

namespace lastin::mpi_sim {
namespace {

constexpr std::uint32_t kEnsembleSteps = 1'200;

// For 30 s. Each host has a member, which needs no other.
Scenario ensemble_of(std::uint32_t hosts) {
  Scenario scenario{.ranks = 2 * hosts,
                    .ranks_per_host = 2,
                    .splits = {{hosts}},
                    .prologue = {{Verb::split, kMilli, 1}},
                    .step = {{Verb::allreduce, 25 * kMilli, 1}},
                    .steps = kEnsembleSteps};
  scenario.conditions.clocks = {kSecond, 500, 1};
  return scenario;
}

const Ledger::Log& member_on(const Ledger& ledger, std::uint32_t host) {
  for (const auto& [id, log] : ledger.logs()) {
    if (log.info.root == NodeId{2 * host} && log.info.members.size() == 2) return log;
  }
  throw std::logic_error("the member has no log");
}

TEST(GoingOn, SurvivorsAreRecordedAfterAllRanksOfAnotherHostHaveEnded) {
  for (std::uint32_t ended = 0; ended < 3; ++ended) {
    Scenario scenario = ensemble_of(3);
    const std::uint32_t late = (2 * ended + 3) % 6;
    scenario.delays = {{1'100, late, DelayKind::extra_work, 50 * kMilli}};
    const Execution execution(scenario);
    Ledger ledger;
    Job job(execution, ledger, {.ends = {{2 * ended, {kSecond}}, {2 * ended + 1, {kSecond}}}});
    EXPECT_TRUE(job.run_until(execution.end() + 2 * kSecond));
    for (const std::uint32_t host : {(ended + 1) % 3, (ended + 2) % 3})
      ASSERT_EQ(member_on(ledger, host).records.size(), kEnsembleSteps) << ended << ", " << host;
    const Record& slow = member_on(ledger, late / 2).records[1'099];
    ASSERT_TRUE(slow.cause);
    EXPECT_EQ(slow.cause->node, NodeId{late});
    EXPECT_THAT(member_on(ledger, late / 2).closed.value(),
                testing::StartsWith("rank " + std::to_string(2 * ended)));
  }
}

TEST(GoingOn, AnAgentThatIsKilledAgainAndAgainIsStartedLaterButNeverGivenUp) {
  agent::RestartPolicy policy(NodeId{2});
  LocalTime now{kSecond};
  for (int kills = 1; kills <= 100; ++kills) {
    const agent::Epoch before = policy.next().epoch;
    const LocalTime start = policy.on_kill(now);
    EXPECT_EQ(start - now, kills <= 10 ? 0 : 5 * kSecond) << kills;
    EXPECT_EQ(policy.next().duty, agent::Duty::record);
    EXPECT_TRUE(policy.next().epoch.is_after(before));
    now = start;
  }
  EXPECT_EQ(policy.on_kill(now + 5 * kSecond), now + 5 * kSecond);
}

}  // namespace
}  // namespace lastin::mpi_sim
