// Simulated jobs whose agents are killed, stopped and cut off. LASTIN_SEEDS=N searches longer.
#include <gmock/gmock.h>

#include "mpi_sim/judge.h"
#include "mpi_sim/kept_run.h"
#include "record/reason.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

using sim::FaultKind;
using testing::AllOf;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;
using testing::Not;

// For a job whose agents start again by themselves, and so need a writer that can be succeeded.
constexpr AgentKill kNoKill{NodeId{0}, SimTime::never()};

// Each generation is saved rightly or dropped, and the run reads as complete.
struct RecoveredJob {
  explicit RecoveredJob(const Scenario& scenario, std::vector<AgentKill> kills = {})
      : RecoveredJob({.spills = true, .kills = std::move(kills)}, scenario) {}
  RecoveredJob(JobOptions options, const Scenario& scenario)
      : execution(scenario), job(execution, ledger, std::move(options)) {
    EXPECT_TRUE(job.finish());
    findings = judge(execution, job, ledger);
    EXPECT_THAT(findings.complaints, IsEmpty());
  }

  Execution execution;
  Ledger ledger;
  Job job;
  Findings findings;
};

// By rank. Each one's windows must follow one another, from the run's start.
std::vector<OpTotals> summed_totals(const RecoveredJob& run) {
  std::vector<OpTotals> sums(run.execution.scenario().ranks);
  std::vector<const TotalsWindow*> latest(sums.size());
  for (const TotalsWindow& window : run.ledger.totals()) {
    for (const OpTotals& row : window.rows) {
      const TotalsWindow* const before = std::exchange(latest[raw(row.node)], &window);
      EXPECT_TRUE(before == &window || window.from_ns == (before != nullptr ? before->to_ns : 0))
          << "rank " << raw(row.node) << ", from " << window.from_ns;
      OpTotals& sum = sums[raw(row.node)];
      sum.runs += row.runs;
      sum.work_ns += row.work_ns;
      sum.off_cpu_ns += row.off_cpu_ns;
    }
  }
  return sums;
}

void expect_same_totals(const RecoveredJob& run, const RecoveredJob& calm) {
  const std::vector<OpTotals> expected = summed_totals(calm);
  for (std::size_t rank = 0; const OpTotals& sum : summed_totals(run)) {
    EXPECT_EQ(sum.runs, expected[rank].runs) << "rank " << rank;
    EXPECT_NEAR(sum.work_ns, expected[rank].work_ns, kMilli) << "rank " << rank;
    EXPECT_NEAR(sum.off_cpu_ns, expected[rank].off_cpu_ns, kMilli) << "rank " << rank;
    ++rank;
  }
}

Scenario three_hosts(std::uint32_t steps, Nanos work_ns) {
  Scenario scenario{
      .ranks = 6, .ranks_per_host = 2, .step = {{Verb::allreduce, work_ns}}, .steps = steps};
  scenario.conditions.clocks = {kSecond, 500, 1};
  return scenario;
}

// Its halves have roots of their own and want one name, and a third barrier is made in each step.
Scenario coupled_at_40_a_second(std::uint32_t steps) {
  Scenario scenario = three_hosts(steps, 21 * kMilli);
  scenario.splits = {{2, false, "half"}, {1}};
  scenario.prologue = {{Verb::split, kMilli, 1}};
  scenario.step.insert(scenario.step.end(), {{Verb::allreduce, kMilli, 1},
                                             {Verb::split, kMilli, 2},
                                             {Verb::allreduce, kMilli, 2},
                                             {Verb::free, kMilli, 2}});
  return scenario;
}

TEST(Recovery, AKillAtAnyPointCostsNoGenerationAtFortyASecond) {
  Scenario scenario = coupled_at_40_a_second(40);
  scenario.delays = {{1 + 5 * 35, 3, DelayKind::extra_work, 20 * kMilli}};
  const RecoveredJob calm(scenario);
  const auto stride = static_cast<std::uint32_t>(1 + 250 / seed_count(25));
  for (const NodeId agent : {NodeId{0}, NodeId{2}, NodeId{4}}) {
    const auto dies_at = [&](std::uint32_t point) {
      SCOPED_TRACE(testing::Message() << "agent " << raw(agent) << ", point " << point);
      const RecoveredJob run(scenario, {{agent, {-kSecond}, point}});
      EXPECT_EQ(run.findings.dropped, 0);
      EXPECT_GT(run.findings.named, 0);
      expect_same_totals(run, calm);
      std::set<std::string> names;
      for (const auto& [id, log] : run.ledger.logs()) names.insert(log.info.name);
      EXPECT_EQ(names.size(), run.ledger.logs().size());
      return run.job.deaths() > 0 && !HasFailure();
    };
    // From before the agents have met, and then each of the last points, in MPI_Finalize.
    std::uint32_t point = 0;
    while (dies_at(point)) point += stride;
    ASSERT_GT(point, stride + 40);
    for (point -= stride + 40; dies_at(point);) point += 1 + stride / 16;
  }
}

TEST(Recovery, ASecondKillDuringARecoveryCostsNoneEither) {
  const Scenario scenario = coupled_at_40_a_second(60);
  for (const NodeId second : {NodeId{0}, NodeId{2}}) {
    for (std::uint32_t point = 0; point < 120; point += sanitized() ? 29 : 3) {
      SCOPED_TRACE(point);
      const RecoveredJob run(scenario, {{NodeId{0}, {kSecond}}, {second, {kSecond}, point}});
      ASSERT_EQ(run.job.deaths(), 2);
      ASSERT_EQ(run.findings.dropped, 0);
    }
  }
}

TEST(Recovery, ASuccessorKnowsCommunicatorsWhoseMakingIsLongOverwritten) {
  Scenario scenario = coupled_at_40_a_second(16'000);
  for (Statement& statement : scenario.step) statement.work_ns = 50 * kMicro;
  scenario.delays = {{1 + 5 * 15'900, 5, DelayKind::extra_work, 5 * kMilli}};
  for (const NodeId agent : {NodeId{0}, NodeId{4}}) {
    // The pause leaves the hosts' checkpoints far apart.
    scenario.conditions.faults = {{FaultKind::pause, agent, {}, {2'500 * kMilli}, {3 * kSecond}}};
    const RecoveredJob brief(scenario, {{agent, {3 * kSecond}}});
    EXPECT_EQ(brief.findings.dropped, 0);
    EXPECT_GT(brief.findings.named, 0);
    // And this one further than the others can go back.
    scenario.conditions.faults[0].from = {1'200 * kMilli};
    const RecoveredJob run(scenario, {{agent, {3 * kSecond}}});
    EXPECT_GT(run.findings.named, 0);
    EXPECT_THAT(run.ledger.world().dropped,
                AllOf(Not(IsEmpty()),
                      Each(Key(agent::agent_name(agent) + " died, and was started again"))));
    EXPECT_GT(run.ledger.world().records.size(), 12'000);
  }
}

TEST(Recovery, ASuccessorPlacesWhatItReplaysByItsPredecessorsFixes) {
  Scenario scenario = three_hosts(280, 25 * kMilli);
  scenario.conditions.faults = {{FaultKind::pause, NodeId{0}, {}, {2 * kSecond}, {6 * kSecond}}};
  const RecoveredJob run(scenario, {{NodeId{0}, {6 * kSecond}}});
  EXPECT_EQ(run.findings.dropped, 0);
  Nanos worst_ns = 0;
  for (const Record& record : run.ledger.world().records)
    worst_ns = std::max(worst_ns, record.error_ns);
  EXPECT_LT(worst_ns, 100 * kMicro);
}

// A reader gives a window's shares to all the generations that it claims.
TEST(Recovery, AWindowOfThePathClaimsOnlyTheGenerationsThatItHas) {
  const Scenario scenario = three_hosts(80, 100 * kMilli);
  for (const NodeId agent : {NodeId{0}, NodeId{2}}) {
    for (const SimTime at : {SimTime{1'300 * kMilli}, SimTime{4 * kSecond}}) {
      const RecoveredJob run(scenario, {{agent, at}});
      int windows = 0;
      for (const TotalsWindow& window : run.ledger.totals()) {
        if (!window.path) continue;
        ++windows;
        const Record& first = run.ledger.world().records.at(raw(window.path->first));
        EXPECT_NEAR(window.from_ns, first.triggered_ns - first.duration_ns, kMilli);
      }
      EXPECT_GT(windows, 0);
    }
  }
}

TEST(Recovery, TotalsOutliveTheAgentsThatHeldOrAwaitedThem) {
  Scenario scenario = three_hosts(480, 25 * kMilli);
  for (std::uint32_t step = 5; step < scenario.steps; step += 10)
    scenario.delays.push_back({step, 3, DelayKind::preempted_at_work, 10 * kMilli});
  const RecoveredJob calm(scenario);
  EXPECT_NEAR(summed_totals(calm)[3].off_cpu_ns, 480 * kMilli, 2 * kMilli);
  scenario.conditions.faults = {{FaultKind::pause, NodeId{0}, {}, {3 * kSecond}, {11 * kSecond}}};
  const RecoveredJob run(scenario, {{NodeId{2}, {1'700 * kMilli}}, {NodeId{0}, {11 * kSecond}}});
  EXPECT_EQ(run.job.deaths(), 2);
  expect_same_totals(run, calm);
}

TEST(Recovery, TimeOffTheCpuOutlivesItsMarksInALongWindow) {
  // So many ops make the windows long, and these fill the ring of marks in under three seconds.
  Scenario scenario = three_hosts(200, 600 * kMicro);
  scenario.step.resize(100, scenario.step[0]);
  scenario.delays = {{13'500, 3, DelayKind::preempted_at_work, 10 * kMilli}};
  const RecoveredJob calm(scenario);
  EXPECT_NEAR(summed_totals(calm)[3].off_cpu_ns, 10 * kMilli, kMilli);
  expect_same_totals(RecoveredJob(scenario, {{NodeId{4}, {11'800 * kMilli}}}), calm);
}

TEST(Recovery, AKillCostsNoGenerationAtFiftyThousandASecond) {
  Scenario scenario = three_hosts(150'000, 16 * kMicro);
  scenario.ranks = 2;
  scenario.ranks_per_host = 1;
  // Each comes just before a delivery, when most is on its way.
  const RecoveredJob run(scenario, {{NodeId{0}, {1'490 * kMilli}}, {NodeId{1}, {2'950 * kMilli}}});
  EXPECT_NEAR(run.execution.end().ns, 3 * kSecond, 200 * kMilli);
  EXPECT_EQ(run.job.deaths(), 2);
  EXPECT_EQ(run.findings.dropped, 0);
}

Scenario scenario_to_kill(std::uint64_t seed) {
  return random_scenario(seed, 2 + seed * 7 % 24, 30'000,
                         seed % 2 == 0 ? Weather::calm : Weather::rough);
}

std::vector<AgentKill> random_kills(std::uint64_t seed, const Scenario& scenario) {
  sim::Random random(seed);
  const Nanos length_ns = Execution(scenario).end().ns + 200 * kMilli;
  std::vector<AgentKill> kills(1 + seed % 5);
  for (AgentKill& kill : kills) {
    kill = {scenario.agent(random.up_to(scenario.hosts() - 1)),
            {random.up_to(length_ns)},
            static_cast<std::uint32_t>(random.up_to(30))};
  }
  std::ranges::sort(kills, {}, &AgentKill::at);
  return kills;
}

// These jobs make and free a communicator in each step.
TEST(Recovery, NoOldDelayIsChargedAgain) {
  for (const std::uint64_t seed : {162, 539, 546}) {
    const Scenario scenario = scenario_to_kill(seed);
    EXPECT_EQ(RecoveredJob(scenario, random_kills(seed, scenario)).findings.wrong, 0) << seed;
  }
}

TEST(Recovery, RandomJobsLiveThroughRandomKills) {
  Findings sum;
  for (std::uint64_t seed = 0; seed < std::max<std::uint64_t>(seed_count(32), 4); ++seed) {
    const Scenario scenario = scenario_to_kill(seed);
    SCOPED_TRACE(testing::Message() << "seed " << seed << ": " << describe(scenario));
    sum.add(RecoveredJob(scenario, random_kills(seed, scenario)).findings);
  }
  EXPECT_GT(sum.named, 20 * sum.unknown);
  EXPECT_GT(sum.generations, 10 * sum.dropped);
}

TEST(Recovery, AnAgentThatKeepsDyingIsTheReasonForTheRest) {
  for (const NodeId agent : {NodeId{0}, NodeId{4}}) {
    const Execution execution(three_hosts(200, 25 * kMilli));
    Ledger ledger;
    Job job(execution, ledger, {.kills = std::vector(11, AgentKill{agent, {2 * kSecond}})});
    job.run_until({4 * kSecond});
    EXPECT_GT(ledger.world().next, 120);
    EXPECT_TRUE(job.finish());
    EXPECT_EQ(ledger.world().next, 200);
    EXPECT_GT(ledger.world().records.size(), 50);
    const std::string reason = "recording stopped when " + agent::agent_name(agent) + " kept dying";
    EXPECT_THAT(ledger.world().dropped, testing::ElementsAre(Key(reason)));
    EXPECT_EQ(ledger.world().closed, reason);
  }
}

TEST(Recovery, TheRestIsCountedByItsRootIfAnotherAgentCannotEvenCount) {
  const Execution execution(three_hosts(200, 25 * kMilli));
  Ledger ledger;
  Job job(execution, ledger, {.kills = std::vector(12, AgentKill{NodeId{4}, {2 * kSecond}})});
  EXPECT_TRUE(job.finish());
  EXPECT_EQ(job.deaths(), 12);
  EXPECT_EQ(ledger.world().next, 200);
  EXPECT_THAT(ledger.world().dropped,
              testing::ElementsAre(Key(HasSubstr("rank 4's host kept dying"))));
}

TEST(Recovery, AnAgentThatDiesNowAndThenIsAlwaysStartedAgain) {
  std::vector<AgentKill> kills;
  for (int i = 1; i <= 30; ++i) kills.push_back({NodeId{2}, {5 * kSecond * i}});
  const RecoveredJob run(three_hosts(1'600, 100 * kMilli), kills);
  EXPECT_EQ(run.job.deaths(), 30);
  EXPECT_EQ(run.findings.dropped, 0);
}

TEST(Recovery, AnErrorStopsTheRecordingOnlyIfTheSuccessorSoonHasOneToo) {
  const Scenario scenario = three_hosts(400, 100 * kMilli);
  const AgentKill error{.agent = NodeId{2}, .at = {35 * kSecond}, .by_error = true};
  const RecoveredJob once(scenario, {error});
  EXPECT_EQ(once.job.deaths(), 1);
  EXPECT_EQ(once.ledger.world().records.size(), 400);

  Ledger ledger;
  EXPECT_TRUE(Job(once.execution, ledger, {.kills = {error, error}}).finish());
  EXPECT_EQ(ledger.world().next, 400);
  EXPECT_THAT(ledger.world().dropped,
              testing::ElementsAre(Key(HasSubstr("rank 2's host had an error"))));
}

TEST(Recovery, ACutOrAPauseThatOutlastsTheNodeTimeoutCostsNothing) {
  for (const FaultKind kind : {FaultKind::cut, FaultKind::pause}) {
    for (const SimTime from : {SimTime{-kSecond}, SimTime{5 * kSecond}}) {
      Scenario scenario = three_hosts(1'500, 100 * kMilli);
      scenario.conditions.faults = {{kind, NodeId{2}, {}, from, {135 * kSecond}}};
      scenario.delays = {{1'450, 3, DelayKind::extra_work, 50 * kMilli}};
      const RecoveredJob run(scenario);
      EXPECT_EQ(run.findings.generations, 1'500);
      EXPECT_EQ(run.findings.named, 1);
    }
  }
}

// Rank 0's agent is stopped early and replaced at the end. Rank 3 is late in every seventh step. It
// also waits most often, so its marks of the older steps have been overwritten, but not the
// others'.
Ledger::Log sums_after_a_long_stop(Verb exchange, bool remade) {
  constexpr std::uint32_t kExchanges = 200;
  constexpr std::uint32_t kSums = 14;
  Scenario scenario{.ranks = 4, .splits = {{1}}, .steps = 200};
  scenario.sleeps_in_waits = true;
  (remade ? scenario.step : scenario.prologue).push_back({Verb::split, kMicro, 1});
  const auto work = static_cast<std::uint32_t>(scenario.step.size());
  scenario.step.push_back({exchange, 10 * kMilli});
  scenario.step.resize(work + kExchanges, {exchange, kMicro});
  scenario.step.resize(work + kExchanges + kSums, {Verb::allreduce, kMilli, 1});
  if (remade) scenario.step.push_back({Verb::free, kMicro, 1});
  for (std::uint32_t step = 0; step < scenario.steps; ++step) {
    const auto call =
        static_cast<std::uint32_t>(scenario.prologue.size() + step * scenario.step.size() + work);
    if (step % 7 == 6) scenario.delays.push_back({call, 3, DelayKind::extra_work, 90 * kMilli});
    for (std::uint32_t sum = 1; sum < kSums; ++sum) {
      for (const std::uint32_t rank : {0, 1, 2})
        scenario.uneven_ns[{call + kExchanges + sum, rank}] = 2 * kMilli;
    }
  }
  const SimTime end = Execution(scenario).end();
  scenario.conditions.faults = {{FaultKind::pause, NodeId{0}, {}, {200 * kMilli}, end}};
  const Execution execution(scenario);
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger, {.spills = true, .kills = {{NodeId{0}, end}}}).finish());
  const auto length = [](const auto& log) { return log.second.next; };
  return std::ranges::max_element(ledger.logs(), {}, length)->second;
}

// A communicator that is made anew in each step hands its backlog over in as many parts.
TEST(Recovery, ASlowGenerationWhosePathIsLostIsDroppedThoughItsBacklogComesInParts) {
  const Ledger::Log whole = sums_after_a_long_stop(Verb::any, false);
  const Ledger::Log in_parts = sums_after_a_long_stop(Verb::any, true);
  EXPECT_THAT(whole.dropped, testing::ElementsAre(Key(drop_text::kPathOverwritten)));
  EXPECT_EQ(in_parts.dropped, whole.dropped);
  for (const Record& record : in_parts.records)
    EXPECT_TRUE(record.cause || record.duration_ns < 50 * kMilli) << raw(record.generation);
}

TEST(Recovery, ASleepingWaiterIsNotBlamedForAPeerWhoseMarksAreLost) {
  int named = 0;
  int unknown = 0;
  for (const Record& record : sums_after_a_long_stop(Verb::sendrecv, false).records) {
    if (record.duration_ns < 50 * kMilli) continue;
    const Cause& cause = record.cause.value();
    ++(cause.kind == CauseKind::unknown ? unknown : named);
    EXPECT_TRUE(cause.kind == CauseKind::unknown || cause.node == NodeId{3})
        << raw(record.generation);
  }
  EXPECT_GT(unknown, 0);
  EXPECT_GE(named, 20);
}

Scenario behind_a_firewall() {
  Scenario scenario = three_hosts(3'000, 20 * kMicro);
  scenario.ranks = 2;
  scenario.ranks_per_host = 1;
  scenario.splits = {{1}};
  scenario.step.resize(100, scenario.step[0]);
  for (const Verb verb : {Verb::split, Verb::allreduce, Verb::free})
    scenario.step.push_back({verb, 20 * kMicro, 1});
  const SimTime lifted{Execution(scenario).end().ns / 100 * 85};
  scenario.conditions.faults = {{FaultKind::cut, NodeId{1}, {}, {-kSecond}, lifted}};
  return scenario;
}

TEST(Recovery, RecordingBeginsWhenAFirewallIsLiftedAfterTheRanksHaveRunOutOfRoom) {
  const RecoveredJob run(behind_a_firewall());
  ASSERT_THAT(run.ledger.world().records, Not(IsEmpty()));
  EXPECT_EQ(raw(run.ledger.world().records.back().generation), 299'999);
  EXPECT_THAT(run.ledger.world().dropped,
              AllOf(Not(IsEmpty()), Each(Key(HasSubstr("could not reach")))));
}

TEST(Recovery, AnAgentThatNamedOpsBeforeItKnewOfAnotherBuildStartsAgain) {
  const RecoveredJob run({.builds_differ = true, .spills = true, .kills = {kNoKill}},
                         behind_a_firewall());
  EXPECT_EQ(run.job.epoch().cause(), agent::Epoch::Cause::lost_contact);
  ASSERT_THAT(run.ledger.world().records, Not(IsEmpty()));
  EXPECT_EQ(raw(run.ledger.world().records.back().generation), 299'999);
}

// Two hosts make a communicator in each step. Rank 1 is late near the end.
Scenario remaking(std::uint32_t steps, Nanos step_ns) {
  Scenario scenario{.splits = {{1}}, .step = {{Verb::allreduce, step_ns / 4}}, .steps = steps};
  for (const Verb verb : {Verb::split, Verb::allreduce, Verb::free})
    scenario.step.push_back({verb, step_ns / 4, 1});
  scenario.delays = {{4 * (steps - 10), 1, DelayKind::extra_work, 20 * kMilli}};
  return scenario;
}

// Each turn is late, so that checkpoints are most of a ring apart.
TEST(Recovery, ALateAgentKeepsOnlyTheCommunicatorsThatASuccessorCanMeet) {
  Scenario scenario = remaking(24'000, 100 * kMicro);
  for (SimTime at{kSecond / 2}; at < SimTime{3 * kSecond}; at = at + kSecond / 2) {
    scenario.conditions.faults.push_back(
        {FaultKind::pause, NodeId{0}, {}, at + 1, at + kSecond / 2});
  }
  scenario.ranks_per_host = scenario.ranks;
  const RecoveredJob run(scenario, {kNoKill});
  EXPECT_EQ(run.findings.dropped, 0);
  EXPECT_LT(run.job.inheritable_bindings(), scenario.steps / 2);
}

TEST(Recovery, CommunicatorsThatOutgrowTheirRoomInACutAreGivenUp) {
  Scenario scenario = remaking(9'000, kMilli);
  scenario.conditions.faults = {{FaultKind::cut, NodeId{1}, {}, {kSecond}, {8 * kSecond}}};
  const RecoveredJob run({.most_communicators = 4'000, .spills = true, .kills = {kNoKill}},
                         scenario);
  EXPECT_EQ(run.job.epoch().incarnation(),
            agent::Epoch().next(agent::Epoch::Cause::lost_contact, NodeId{0}).incarnation());
  EXPECT_GT(run.findings.named, 0);
  EXPECT_LT(run.findings.dropped, 2 * 7'500);
}

TEST(Recovery, RowsThatOutgrowTheirRoomAreDroppedFromTheOldest) {
  Scenario scenario = three_hosts(30'000, 100 * kMicro);
  scenario.conditions.faults = {{FaultKind::cut, NodeId{4}, {}, {500 * kMilli}, {2'500 * kMilli}}};
  scenario.delays = {{29'000, 5, DelayKind::extra_work, 5 * kMilli}};
  const Execution execution(scenario);
  Ledger ledger;
  Job job(execution, ledger, {.most_backlog = 8'000});
  ASSERT_TRUE(job.finish());
  const Findings findings = judge(execution, job, ledger);
  EXPECT_THAT(findings.complaints, IsEmpty());
  EXPECT_EQ(findings.named, 1);
  EXPECT_LT(findings.dropped, 18'000);
  EXPECT_THAT(ledger.world().dropped,
              testing::ElementsAre(Key(HasSubstr("rank 4's host was stopped, cut off"))));
}

TEST(Recovery, AnOutageThatLastsToTheEndLeavesNothingPending) {
  Scenario scenario = three_hosts(200, 25 * kMilli);
  scenario.conditions.faults = {{FaultKind::cut, NodeId{4}, {}, {kSecond}}};
  const RecoveredJob run(scenario);
  EXPECT_EQ(run.ledger.world().next, 200);
  EXPECT_THAT(run.ledger.world().dropped, Each(Key(HasSubstr("could not reach host host2"))));
}

TEST(Recovery, OnlyALateRankIsWaitedForWhileAnAgentIsAway) {
  for (const Nanos step_ns : {5 * kMilli, 700 * kMilli}) {
    Scenario scenario = three_hosts(6 * kSecond / step_ns, step_ns);
    scenario.jitter = 0;
    scenario.conditions.faults = {{FaultKind::pause, NodeId{4}, {}, {kSecond}, {5 * kSecond}}};
    const Execution execution(scenario);
    Ledger ledger;
    Job job(execution, ledger);
    for (SimTime now{kSecond}; !job.run_until(now); now = now + 50 * kMilli) {
      ASSERT_EQ(ledger.world().waiting.second.to_string(), "") << now.ns << " " << step_ns;
    }
  }
}

TEST(Recovery, StepsKeepTheirNumbersAndTheirCauses) {
  for (const auto& [verb, marked] :
       {std::pair(Verb::allreduce, false), {Verb::allreduce, true}, {Verb::sendrecv, true}}) {
    SCOPED_TRACE(testing::Message() << "verb " << int{raw(verb)} << ", marked " << marked);
    Scenario scenario = three_hosts(sanitized() ? 200 : 1'500, 200 * kMilli);
    scenario.jitter = 0.001;
    scenario.step[0].verb = verb;
    for (std::uint32_t step = 0; marked && step < scenario.steps; ++step)
      scenario.marks.emplace(step, Mark{step});
    scenario.delays = {{scenario.steps - 20, 3, DelayKind::extra_work, 300 * kMilli}};
    const KeptSteps calm = steps_of(scenario);
    std::vector<AgentKill> kills;
    for (std::uint32_t i = 0; i < 9; ++i)
      kills.push_back({NodeId{i % 3 * 2}, {(i + 1) * 30'110 * kMilli}});
    const Execution execution(scenario);
    KeptRun kept;
    ASSERT_TRUE(Job(execution, kept, {.kills = kills}).finish());
    const KeptSteps found = kept.steps();
    // A step with no collective is walked once, so those that were on their way to the store are
    // lost.
    EXPECT_LE(found.dropped.size(), verb == Verb::sendrecv ? 3 * kills.size() : 0);
    ASSERT_EQ(found.steps.size() + found.dropped.size(), calm.steps.size());
    for (const Record& step : found.steps) {
      ASSERT_NEAR(step.duration_ns,
                  calm.steps.at(step.generation - calm.steps[0].generation).duration_ns, 2 * kMilli)
          << raw(step.generation);
    }
    EXPECT_EQ(std::ranges::max(found.steps, {}, &Record::duration_ns).cause.value().node,
              NodeId{3});
  }
}

TEST(Recovery, MarkedStepsThatAreReadLateKeepTheirCommunicator) {
  Scenario scenario = three_hosts(200, 25 * kMilli);
  for (std::uint32_t step = 0; step < scenario.steps; ++step)
    scenario.marks.emplace(step, Mark{step});
  scenario.conditions.faults = {{FaultKind::cut, NodeId{4}, {}, {kSecond}, {4 * kSecond}}};
  const RecoveredJob run(scenario, {{NodeId{2}, {2 * kSecond}}});
  EXPECT_EQ(run.ledger.logs().size(), 1);
}

Scenario with_communicators(std::uint32_t count, std::uint32_t steps) {
  Scenario scenario{
      .ranks = 2, .ranks_per_host = 2, .step = {{Verb::allreduce, 50 * kMilli}}, .steps = steps};
  scenario.jitter = 0.001;
  scenario.splits.resize(count);
  for (std::uint32_t communicator = 1; communicator <= count; ++communicator) {
    scenario.prologue.push_back({Verb::split, kMicro, communicator});
    scenario.step.push_back({Verb::allreduce, 2 * kMicro, communicator});
  }
  return scenario;
}

TEST(Overload, ADelayIsNamedOnEachOfHundredsOfCommunicators) {
  constexpr std::uint32_t kCount = 800;
  Scenario scenario = with_communicators(kCount, 24);
  scenario.delays = {{kCount + (kCount + 1) * 22, 1, DelayKind::extra_work, 30 * kMilli}};
  const RecoveredJob run(scenario);
  EXPECT_EQ(run.findings.dropped, 0);
  EXPECT_EQ(run.findings.named, kCount + 1);
}

TEST(Overload, OrdinaryChainsAreShedBeforeAnyGeneration) {
  Scenario scenario = with_communicators(60, 300);
  scenario.delays = {{60 + 61 * 290, 1, DelayKind::extra_work, 30 * kMilli}};
  const RecoveredJob run(scenario);
  EXPECT_EQ(run.findings.named, 61);
  std::size_t chains = 0;
  for (const auto& [id, log] : run.ledger.logs()) {
    for (const Record& record : std::span(log.records).subspan(200, 80)) {
      chains += record.chains.at(0).links.size() > 1 ? 1 : 0;
    }
  }
  // In those four seconds.
  EXPECT_GT(chains, 4 * 40);
  EXPECT_LT(chains, 4 * 600);
}

TEST(Overload, TheOldestUnusualGenerationsAreDroppedFirst) {
  constexpr std::uint32_t kCount = 2'500;
  Scenario scenario = with_communicators(kCount, 15);
  // No barrier has a baseline yet, and the agent finds them all waiting.
  scenario.conditions.faults = {{FaultKind::pause, NodeId{0}, {}, {kMilli}, {2 * kSecond}}};
  const RecoveredJob run(scenario);
  EXPECT_GT(run.findings.dropped, kCount);
  for (const auto& [id, log] : run.ledger.logs()) {
    ASSERT_GE(log.records.size(), 13) << log.info.name;
    ASSERT_EQ(raw(log.records.front().generation), 15 - log.records.size()) << log.info.name;
  }
}

TEST(Overload, AnAgentThatFallsEverFurtherBehindSkipsAhead) {
  Scenario scenario = remaking(50'000, 200 * kMicro);
  // In each of its moments, it gets only what the other may have on its way at once.
  constexpr SimTime kRelief{9 * kSecond};
  for (SimTime at{kSecond}; at < kRelief; at = at + kSecond)
    scenario.conditions.faults.push_back({FaultKind::pause, NodeId{0}, {}, at + 1, at + kSecond});
  const RecoveredJob run(scenario, {kNoKill});
  EXPECT_GT(run.findings.named, 0);
  for (const auto& [id, log] : run.ledger.logs())
    EXPECT_THAT(log.dropped, testing::ElementsAre(Key(drop_text::kAgentsBehind)));
}

// Each step also makes and frees the first split, and that agent is away for most of them.
void overwrite_makings(Scenario scenario, NodeId agent, Ledger& ledger) {
  for (const Verb verb : {Verb::split, Verb::allreduce, Verb::free})
    scenario.step.push_back({verb, 20 * kMicro, 1});
  const Nanos length_ns = Execution(scenario).end().ns;
  scenario.conditions.faults = {
      {FaultKind::pause, agent, {}, {length_ns / 10}, {length_ns / 10 * 8}}};
  const Execution execution(scenario);
  // As if it had come round, which takes two million items.
  const auto empty_spill = [](std::uint32_t /*rank*/, timeline::Segment& segment) {
    std::memset(static_cast<void*>(&segment.spill), 0, sizeof(std::uint64_t));
  };
  EXPECT_TRUE(Job(execution, ledger, {.on_written = empty_spill, .spills = true}).finish());
  EXPECT_EQ(ledger.breaches(), 0);
}

TEST(Overload, TheWorldsRestIsDroppedIfMakingsAreOverwrittenUnread) {
  for (const NodeId agent : {NodeId{0}, NodeId{2}}) {
    Scenario scenario = three_hosts(30'000, 50 * kMicro);
    scenario.ranks = 4;
    scenario.splits = {{1}};
    Ledger ledger;
    overwrite_makings(scenario, agent, ledger);
    EXPECT_EQ(ledger.world().next, scenario.steps);
    EXPECT_THAT(ledger.world().dropped,
                AllOf(Not(IsEmpty()), Each(Key(HasSubstr("overwritten before it could be read")))));
  }
}

TEST(Overload, SoIsTheRestOfAnotherCommunicatorThatLivesOn) {
  Scenario scenario = three_hosts(30'000, 50 * kMicro);
  scenario.ranks = 2;
  scenario.splits = {{1}, {1, false, "ocean"}};
  scenario.prologue = {{Verb::split, kMicro, 2}};
  scenario.step = {{Verb::allreduce, 50 * kMicro, 2}};
  Ledger ledger;
  overwrite_makings(scenario, NodeId{0}, ledger);
  const auto ocean = std::ranges::find(ledger.logs(), "ocean",
                                       [](const auto& one) { return one.second.info.name; });
  ASSERT_NE(ocean, ledger.logs().end());
  EXPECT_EQ(ocean->second.next, scenario.steps);
  EXPECT_THAT(ocean->second.dropped,
              AllOf(Not(IsEmpty()), Each(Key(HasSubstr("overwritten before it could be read")))));
}

TEST(Overload, AnAgentThatGainsGroundIsLeftToCatchUp) {
  for (const Nanos gain_ns : {kMilli, -kMilli}) {
    agent::LagWatch watch;
    bool gave_up = false;
    for (Nanos turn = 0; turn < 1'000; ++turn) {
      watch.on_passed({turn * (kBeatNs + gain_ns)});
      gave_up |= watch.loses_ground({60 * kSecond + turn * kBeatNs});
    }
    EXPECT_EQ(gave_up, gain_ns < 0);
  }
}

TEST(Overload, UnusualGenerationsAreRefusedLastAndOnlyForAWhile) {
  using Kind = agent::WalkBudget::Kind;
  agent::WalkBudget budget;
  const auto take_all = [&](Kind kind) {
    std::size_t taken = 0;
    for (; budget.take(kind, {}, {kSecond}); ++taken) budget.release(1);
    return taken;
  };
  budget.on_turn({kSecond}, 10'000);
  const std::size_t in_full = take_all(Kind::unusual_in_full);
  EXPECT_GT(in_full, 4 * take_all(Kind::ordinary_in_full));
  EXPECT_GT(take_all(Kind::unusual), 10 * in_full);
  EXPECT_EQ(take_all(Kind::unusual), 0);
  budget.on_turn({2 * kSecond}, 20'000);
  EXPECT_GT(take_all(Kind::unusual_in_full), 40);
  EXPECT_GT(take_all(Kind::unusual), 4'000);
}

TEST(Epoch, EachIsAfterTheOneBeforeThoughNumbersWrapRound) {
  agent::Epoch epoch;
  for (std::uint32_t i = 0; i < 5'000; ++i) {
    const agent::Epoch next =
        epoch.next(agent::Epoch::Cause::death, NodeId{(kMaxNodes - 1) * (i % 2)});
    ASSERT_TRUE(next.is_after(epoch) && !epoch.is_after(next));
    epoch = next;
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
