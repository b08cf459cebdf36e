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

// A late op is held against all hosts' ranks. Each 50th step is slow on all, and blames no rank.
Scenario ensemble_with_output(std::uint32_t hosts) {
  Scenario scenario = ensemble_of(hosts);
  for (std::uint32_t call = 50; call < kEnsembleSteps; call += 50)
    scenario.common_ns[call] = 50 * kMilli;
  return scenario;
}

TEST(GoingOn, ALostHostHoldsUpNoBarrierThatHasNoRankThere) {
  for (const auto& [hosts, lost] : {std::pair(3U, 2U), {3U, 1U}, {3U, 0U}, {20U, 7U}}) {
    Scenario scenario = ensemble_with_output(hosts);
    scenario.conditions.faults = {{sim::FaultKind::vanish, NodeId{2 * lost}, {}, {3 * kSecond}}};
    const Execution execution(scenario);
    Ledger ledger;
    Job job(execution, ledger);
    job.run_until({11 * kSecond});
    for (std::uint32_t host = 0; host < hosts; ++host) {
      if (host == lost) continue;
      SCOPED_TRACE(testing::Message() << "host " << host << " of " << hosts << ", lost " << lost);
      const Ledger::Log& log = member_on(ledger, host);
      ASSERT_GT(log.records.size(), 100);
      EXPECT_GT(log.records.back().triggered_ns, job.run_time_ns({10 * kSecond}));
      EXPECT_THAT(log.dropped, testing::IsEmpty());
      for (const Record& record : log.records) {
        record.each_cause([](const Cause& cause) {
          EXPECT_FALSE(cause.kind == CauseKind::op && cause.charged_to_node() &&
                       cause.excess_ns() > 10 * kMilli);
        });
      }
    }
  }
}

TEST(GoingOn, OtherHostsAreAskedAgainOnceACutIsOver) {
  Scenario scenario = ensemble_with_output(3);
  scenario.conditions.faults = {
      {sim::FaultKind::cut, NodeId{4}, {}, {3 * kSecond}, {15 * kSecond}}};
  const Execution execution(scenario);
  Ledger ledger;
  Job job(execution, ledger);
  EXPECT_TRUE(job.finish());
  EXPECT_THAT(judge(execution, job, ledger).complaints, testing::IsEmpty());
  const std::vector<Record>& records = member_on(ledger, 0).records;
  EXPECT_EQ(records.at(399).cause.value().kind, CauseKind::unknown);
  EXPECT_NE(records.at(99).cause.value().kind, CauseKind::unknown);
  EXPECT_EQ(records.at(999).cause.value().kind, records.at(99).cause.value().kind);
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

TEST(GoingOn, AnAgentThatKeepsRunningOutOfMemoryIsStartedEverMoreSeldom) {
  using agent::Epoch;
  agent::RestartPolicy policy(NodeId{2});
  const auto costs_nothing_at = [&](LocalTime now) {
    return policy.on_lack_of_memory(now) == now &&
           policy.next().epoch.cause() == Epoch::Cause::death;
  };
  EXPECT_TRUE(costs_nothing_at({}));
  LocalTime start;
  int starts = 0;
  for (; start.ns < 86'400 * kSecond; ++starts) {
    const Epoch before = policy.next().epoch;
    start = policy.on_lack_of_memory(start + 7 * kSecond);
    EXPECT_TRUE(policy.next().epoch.is_after(before));
    EXPECT_EQ(policy.next().epoch.cause(), Epoch::Cause::overload);
    EXPECT_EQ(policy.next().duty, agent::Duty::record);
  }
  EXPECT_EQ(starts, 17);
  EXPECT_TRUE(costs_nothing_at(start + 61 * kSecond));
}

TEST(GoingOn, PausesThatRanksCutShortDoNotAddUp) {
  for (const bool lacks_memory : {false, true}) {
    agent::RestartPolicy policy(NodeId{2});
    LocalTime now;
    for (int kills = 1; kills <= 100; ++kills) {
      const LocalTime start = lacks_memory ? policy.on_lack_of_memory(now) : policy.on_kill(now);
      ASSERT_LE(start - now, (lacks_memory ? 6 : 5) * kSecond) << kills;
      ASSERT_TRUE(kills < 20 || start - now >= 5 * kSecond) << kills;
      now = std::min(start, now + 3 * kSecond);
      policy.on_pause_ended(now);
    }
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
