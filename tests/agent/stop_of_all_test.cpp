// Stops that the agents outlast, and that no rank's watchdog has noted.
#include <gmock/gmock.h>

#include "mpi_sim/judge.h"

namespace lastin::mpi_sim {
namespace {

constexpr std::uint32_t kStoppedCall = 200;
constexpr std::uint32_t kLastRank = 7;

Scenario job_to_stop(std::uint64_t seed) {
  Scenario scenario{.ranks = kLastRank + 1,
                    .ranks_per_host = 1U << seed % 4,
                    .step = {{Verb::allreduce, 2 * kMilli}},
                    .steps = 300};
  scenario.conditions.seed = seed;
  scenario.conditions.clocks = {kSecond, 500, 1};
  return scenario;
}

// The ranks from `first` on are stopped. All but the last are then in their call.
// Gives those that are charged for much of it.
std::vector<NodeId> charged_for_stop(Scenario scenario, std::uint32_t first,
                                     DelayKind of_last = DelayKind::stopped_at_work) {
  const Nanos stop_ns = 500 * kMilli + sim::Random(scenario.conditions.seed).up_to(kSecond);
  for (std::uint32_t rank = first; rank <= kLastRank; ++rank) {
    scenario.delays.push_back(
        {kStoppedCall, rank, rank == kLastRank ? of_last : DelayKind::stopped_entering, stop_ns});
  }
  const Execution execution(scenario);
  const auto is_stopped = [&](std::uint32_t rank, SimTime now) {
    const Delay* const delay = execution.delay(kStoppedCall, rank);
    return delay != nullptr && execution.span(*delay).overlap_ns({now, now + 1}) > 0;
  };
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger, {.is_suspended = is_stopped}).finish());
  EXPECT_EQ(ledger.world().records.size(), scenario.steps);
  std::vector<NodeId> charged;
  for (const Record& record : ledger.world().records) {
    record.each_cause([&](const Cause& cause) {
      if (cause.charged_to_node() && cause.excess_ns() > stop_ns / 4) charged.push_back(cause.node);
    });
  }
  return charged;
}

TEST(StopOfAll, IsNoRanks) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Scenario scenario = job_to_stop(seed);
    // Then a rank that was stopped in the call is waited for.
    if (seed >= 8) scenario.uneven_ns[{kStoppedCall, 0}] = kMilli;
    EXPECT_THAT(charged_for_stop(scenario, 0), testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(StopOfAll, IsNotMadeOfOneRankOrHostWhosePeersSpinOrSleep) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = job_to_stop(seed);
    scenario.sleeps_in_waits = seed >= 4;
    EXPECT_THAT(charged_for_stop(scenario, kLastRank), testing::ElementsAre(NodeId{kLastRank}));
    if (scenario.hosts() == 1) continue;
    const NodeId first = scenario.agent(scenario.hosts() - 1);
    scenario.uneven_ns[{kStoppedCall, kLastRank}] = kMilli;
    EXPECT_THAT(charged_for_stop(scenario, raw(first)), testing::ElementsAre(testing::Ge(first)));
  }
}

TEST(StopOfAll, IsToldFromAHostsInACallThatAwaitsNoOtherRank) {
  constexpr DelayKind kInCall = DelayKind::stopped_entering;
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = job_to_stop(seed);
    scenario.step.insert(scenario.step.begin(), {Verb::sendrecv, kMilli, 0, 0});
    scenario.sleeps_in_waits = seed >= 4;
    EXPECT_THAT(charged_for_stop(scenario, 0, kInCall), testing::IsEmpty());
    const NodeId first = scenario.hosts() > 1 ? scenario.agent(scenario.hosts() - 1) : NodeId{1};
    EXPECT_THAT(charged_for_stop(scenario, raw(first), kInCall),
                testing::ElementsAre(testing::Ge(first)));
  }
}

TEST(StopOfAll, IsNotMadeOfWaitersThatAreTraced) {
  Scenario scenario = job_to_stop(0);
  scenario.delays = {{kStoppedCall, kLastRank, DelayKind::stopped_at_work, 700 * kMilli}};
  const Execution execution(scenario);
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger, {.traced = true}).finish());
  const std::optional<Cause>& cause = ledger.world().records.at(kStoppedCall).cause;
  ASSERT_TRUE(cause && cause->charged_to_node());
  EXPECT_EQ(cause->node, NodeId{kLastRank});
  EXPECT_GT(cause->excess_ns(), 650 * kMilli);
}

TEST(StopOfAll, IsRuledOutWithoutTheAgentsOfAnotherComponent) {
  Scenario scenario = job_to_stop(0);
  scenario.steps = 2'000;  // It outlasts the patience of a walk.
  scenario.splits = {{2}};
  scenario.prologue = {{Verb::split, kMilli, 1}};
  scenario.step = {{Verb::allreduce, 2 * kMilli, 1}, {Verb::sendrecv, kMilli, 0, 0}};
  scenario.conditions.faults = {
      {sim::FaultKind::pause, NodeId{3}, {}, {250 * kMilli}, {6 * kSecond}}};
  scenario.delays = {{kStoppedCall, kLastRank, DelayKind::stopped_entering, 700 * kMilli}};
  const Execution execution(scenario);
  const auto is_stopped = [&](std::uint32_t rank, SimTime now) {
    return rank == kLastRank && execution.span(scenario.delays[0]).overlap_ns({now, now + 1}) > 0;
  };
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger, {.is_suspended = is_stopped}).finish());
  std::vector<NodeId> charged;
  for (const auto& [id, barrier] : ledger.logs()) {
    for (const Record& record : barrier.records) {
      if (record.cause && record.cause->charged_to_node() &&
          record.cause->excess_ns() > kSecond / 2)
        charged.push_back(record.cause->node);
    }
  }
  EXPECT_THAT(charged, testing::ElementsAre(NodeId{kLastRank}));
}

}  // namespace
}  // namespace lastin::mpi_sim
