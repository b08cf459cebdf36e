// Whole simulated jobs. For a longer search: LASTIN_SEEDS=N agent_test, or sim_mpi_sweep.
#include <gmock/gmock.h>

#include "mpi_sim/sound_job.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

using sim::FaultKind;
using testing::HasSubstr;
using testing::IsEmpty;

// Four hosts of two ranks, whose clocks are as bad as they may be.
Scenario solver(std::uint32_t steps, Nanos work_ns = 20 * kMicro) {
  Scenario scenario{
      .ranks = 8, .ranks_per_host = 2, .step = {{Verb::allreduce, work_ns}}, .steps = steps};
  scenario.conditions.clocks = {kSecond, 500, 1};
  return scenario;
}

class RandomJob : public testing::TestWithParam<Weather> {};

TEST_P(RandomJob, NothingIsWrong) {
  Findings sum;
  for (std::uint64_t seed = 0; seed < std::max<std::uint64_t>(seed_count(32), 4); ++seed) {
    const auto ranks = static_cast<std::uint32_t>(2 + seed * 7 % (4U << seed % 7));
    const Scenario scenario =
        random_scenario(seed * 3 + raw(GetParam()), ranks, 30'000, GetParam());
    const Findings findings = judge(scenario);
    EXPECT_THAT(findings.complaints, IsEmpty()) << "seed " << seed << ": " << describe(scenario);
    sum.add(findings);
  }
  EXPECT_GT(sum.named, 99 * sum.unknown);
}

INSTANTIATE_TEST_SUITE_P(Weathers, RandomJob,
                         testing::Values(Weather::calm, Weather::rough, Weather::deadly));

// A slow link leaves a host's clock unsure by more than twenty generations.
TEST(MpiJob, ABriefWaitIsNotFollowedToAPostOfALaterStep) {
  const SoundJob run(random_scenario(337 * 3 + 1, 9, 30'000, Weather::rough));
}

TEST(MpiJob, TheJudgeNoticesAnotherTruth) {
  Scenario scenario = solver(200);
  scenario.delays = {{150, 3, DelayKind::extra_work, 5 * kMilli}};
  const SoundJob run(scenario);
  scenario.delays[0].rank = 2;
  EXPECT_GT(judge(Execution(scenario), run.job, run.ledger).wrong, 0);
  scenario.delays[0].rank = 3;
  ++scenario.steps;
  EXPECT_EQ(judge(Execution(scenario), run.job, run.ledger).wrong, 1);
}

TEST(MpiJob, ThousandsOfRanksOnFullHosts) {
  Scenario scenario = solver(40, kMilli);
  scenario.ranks = sanitized() ? 300 : 4'096;
  scenario.ranks_per_host = 128;
  scenario.delays = {{30, 299, DelayKind::stopped_entering, 5 * kMilli}};
  EXPECT_EQ(SoundJob(scenario).findings.named, 1);
}

// The others' next work ends just as it comes back, but they have done their part.
TEST(MpiJob, ARankStoppedInASumForAboutAStepIsNamed) {
  Scenario scenario = solver(400, 2 * kMilli);
  scenario.jitter = 0.5;
  for (std::uint32_t call = 100; call < 400; call += 10) {
    scenario.delays.push_back({call, call / 10 % 8, DelayKind::stopped_leaving, 3 * kMilli});
  }
  const SoundJob run(scenario);
  for (const Delay& delay : scenario.delays) {
    const Record& record = run.ledger.world().records.at(delay.call + 1);
    ASSERT_TRUE(record.cause) << delay.call;
    EXPECT_EQ(record.cause->node, NodeId{delay.rank});
  }
}

TEST(MpiJob, GenerationsLongerThanTheRingsHaveTheirCauses) {
  for (const DelayKind kind : {DelayKind::extra_work, DelayKind::preempted_at_work,
                               DelayKind::stopped_entering, DelayKind::stopped_leaving}) {
    // The halves' generations overwrite the rings before each of the world's.
    Scenario scenario = solver(2);
    scenario.ranks = 4;
    scenario.round_robin = true;
    scenario.splits = {{2}};
    scenario.prologue = {{Verb::split, kMilli, 1}};
    scenario.step.assign(8'000, {Verb::sendrecv, 10 * kMicro});
    for (std::size_t i = 0; i < scenario.step.size(); i += 1'000) {
      scenario.step[i] = {Verb::allreduce, 10 * kMicro, 1};
    }
    scenario.step.resize(16'000, {Verb::sendrecv, 10 * kMicro});
    scenario.step.push_back({Verb::allreduce, 10 * kMicro});
    scenario.delays = {{16'500, 3, kind, 80 * kMilli}};
    const SoundJob run(scenario);
    const Record& record = run.ledger.world().records.at(1);
    ASSERT_TRUE(record.cause) << int{raw(kind)};
    EXPECT_EQ(record.cause->node, NodeId{3});
    EXPECT_TRUE(record.chains.at(0).fold);
  }
}

// The set-up's ops are in no later generation. With many after them, they lie in the fold.
TEST(MpiJob, AChainReachesWorkThatSeldomRuns) {
  for (const std::size_t calls_after : {1, 300}) {
    Scenario scenario = solver(60, kMilli);
    scenario.ranks_per_host = scenario.ranks;
    scenario.step.insert(scenario.step.begin(), calls_after, {Verb::sendrecv, 3 * kMicro});
    scenario.prologue.assign(40, {Verb::sendrecv, 400 * kMicro});
    // So that it knows the usual step when it first reads.
    scenario.conditions.faults = {{FaultKind::pause, NodeId{0}, {}, {}, {100 * kMilli}}};
    const SoundJob run(scenario);
    const Record& record = run.ledger.world().records.at(0);
    ASSERT_TRUE(record.cause) << calls_after;
    EXPECT_THAT(std::string(record.cause->op.name()), HasSubstr("seldom run"));
    EXPECT_EQ(record.cause->scope, CauseScope::all);
    EXPECT_EQ(record.chains.at(0).fold.has_value(), calls_after > 1);
    EXPECT_NEAR(record.chains[0].links.at(record.cause->link.value()).duration_ns, 410 * kMicro,
                15 * kMicro);
  }
}

// Each host's barrier has walks of its own, and all of those cross the world's sum.
TEST(MpiJob, AnAgentsLoadDoesNotGrowWithTheSubCommunicators) {
  const auto median_bytes = [](std::uint32_t hosts, bool synchronising) {
    Scenario scenario = solver(30, kMilli);
    scenario.ranks = 2 * hosts;
    scenario.jitter = 0.3;
    scenario.synchronising = synchronising;
    scenario.splits = {{hosts}};
    scenario.prologue = {{Verb::split, kMilli, 1}};
    scenario.step.push_back({Verb::allreduce, kMilli, 1});
    scenario.delays = {{51, 37, DelayKind::extra_work, 5 * kMilli}};
    const SoundJob run(scenario);
    EXPECT_GT(run.findings.named, hosts);
    std::vector<std::uint64_t> bytes;
    for (std::uint32_t host = 0; host < hosts; ++host)
      bytes.push_back(run.job.host(scenario.agent(host)).traffic().received_bytes);
    std::ranges::sort(bytes);
    return bytes[hosts / 2];
  };
  for (const bool synchronising : {true, false})
    EXPECT_LT(median_bytes(96, synchronising), 3 * median_bytes(24, synchronising) / 2);
}

// The others did the same work earlier, and no op has a baseline yet.
TEST(MpiJob, ARankThatWasHeldUpIsNotBlamedForItsNextWork) {
  Scenario scenario = solver(3, 2 * kMilli);
  scenario.ranks = 4;
  scenario.step.insert(scenario.step.begin(), {Verb::reduce, kMilli, 0, 0});
  scenario.delays = {{0, 3, DelayKind::stopped_entering, 30 * kMilli}};
  const SoundJob run(scenario);
  EXPECT_EQ(run.findings.named, 1);
  EXPECT_EQ(run.ledger.world().records.at(0).other_causes.size(), 0);
}

// Hosts' clocks are known to milliseconds, so a sum can seem to last into the next one's stop.
TEST(MpiJob, AStopThatMayLieOutsideAWaitIsNotItsCause) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Scenario scenario = solver(200);
    scenario.synchronising = false;
    scenario.conditions.seed = seed;
    scenario.conditions.links.uneven_ns = 6 * kMilli;
    for (std::uint32_t call = 40; call < 200; call += 20)
      scenario.delays.push_back({call, call / 20 % 8, DelayKind::stopped_leaving, 20 * kMilli});
    EXPECT_GT(SoundJob(scenario).findings.named, 0);
  }
}

TEST(MpiJob, ACommunicatorMadeInEachStepIsOneBarrierWhileAHostIsCutOff) {
  Scenario scenario = solver(3'000);
  scenario.splits = {{1}};
  for (const Verb verb : {Verb::split, Verb::allreduce, Verb::free}) {
    scenario.step.push_back({verb, 100 * kMicro, 1});
  }
  scenario.conditions.faults = {{FaultKind::cut, NodeId{4}, {}, {200 * kMilli}, {900 * kMilli}}};
  EXPECT_EQ(SoundJob(scenario).ledger.barriers(), 2);
}

TEST(MpiJob, ANewNameInEachStepMakesNoMoreBarriersAfterAThousandOrSo) {
  const auto barriers_after = [](std::uint32_t steps) {
    Scenario scenario{.ranks = 2, .splits = {{1, false, "solver-", true}}, .steps = steps};
    for (const Verb verb : {Verb::split, Verb::allreduce, Verb::free})
      scenario.step.push_back({verb, 500 * kMicro, 1});
    const Execution execution(scenario);
    Ledger ledger;
    EXPECT_TRUE(Job(execution, ledger).finish());
    std::size_t saved = 0;
    std::size_t named = 0;
    for (const auto& [id, log] : ledger.logs()) {
      saved += log.records.size();
      named += log.info.name.starts_with("solver-") ? 1 : 0;
    }
    EXPECT_EQ(saved, steps);
    EXPECT_GE(named, 1'000U);
    EXPECT_EQ(ledger.breaches(), 0U);
    return ledger.barriers();
  };
  EXPECT_EQ(barriers_after(4'000), barriers_after(2'000));
}

TEST(MpiJob, ARankThatHoldsAGenerationIsNamedMeanwhile) {
  Scenario scenario = solver(200);
  scenario.ranks = 32;
  scenario.fan_in = 2;
  scenario.delays = {{100, 29, DelayKind::stopped_at_work, 4 * kSecond}};
  const Execution execution(scenario);
  Ledger ledger;
  Job job(execution, ledger);
  job.run_until({2 * kSecond});
  EXPECT_EQ(ledger.world().waiting.first, Generation{100});
  EXPECT_EQ(ledger.world().waiting.second.to_string(), "29");
  EXPECT_TRUE(job.finish());
  EXPECT_TRUE(ledger.world().waiting.second.empty());
}

TEST(MpiJob, ArrivalsThatAreOverwrittenWhileAnAgentIsPausedAreDropped) {
  for (const NodeId agent : {NodeId{0}, NodeId{6}}) {
    Scenario scenario = solver(110'000);
    scenario.conditions.faults = {{FaultKind::pause, agent, {}, {200 * kMilli}, {2'200 * kMilli}}};
    scenario.delays = {{105'000, 7, DelayKind::extra_work, 5 * kMilli}};
    const SoundJob run(scenario);
    EXPECT_GT(run.findings.dropped, 10'000);
    EXPECT_LT(run.findings.dropped, 60'000);
    EXPECT_EQ(run.findings.named, 1);
  }
}

// Every step has a long stretch, so the pause outlasts the ring of marks as well as the entries.
TEST(MpiJob, ADelayIsNamedThoughItsAgentIsPausedForThousandsOfLongSteps) {
  for (const NodeId agent : {NodeId{0}, NodeId{2}}) {
    Scenario scenario = solver(13'000, 100 * kMicro);
    scenario.ranks = 4;
    scenario.step.insert(scenario.step.begin(), {Verb::sendrecv, 600 * kMicro});
    scenario.conditions.faults = {{FaultKind::pause, agent, {}, {500 * kMilli}, {9 * kSecond}}};
    std::uint32_t call = 2'000;
    for (const DelayKind kind : {DelayKind::extra_work, DelayKind::preempted_at_work,
                                 DelayKind::stopped_entering, DelayKind::stopped_leaving}) {
      for (std::uint32_t rank = 0; rank < scenario.ranks; ++rank)
        scenario.delays.push_back({call += 20, rank, kind, 3 * kMilli});
    }
    const SoundJob run(scenario);
    EXPECT_EQ(run.findings.dropped, 0);
    EXPECT_EQ(run.findings.named, scenario.delays.size());
  }
}

TEST(MpiJob, ARunWhoseAgentDiesDoesNotReadAsComplete) {
  Scenario scenario = solver(1'000, kMilli);
  scenario.conditions.faults = {{FaultKind::vanish, NodeId{4}, {}, {500 * kMilli}}};
  const SoundJob run(scenario);
  EXPECT_GT(run.findings.generations, 300);
  EXPECT_THAT(run.ledger.world().closed.value(), HasSubstr(kRecordingStopped));
}

TEST(MpiJob, ARunInWhichARanksRingIsSetBackDoesNotReadAsComplete) {
  const Execution execution(solver(120, kMilli));
  Ledger ledger;
  // Only at the end, so that the agent has nothing to stumble over.
  const auto set_back = [](std::uint32_t rank, timeline::Segment& segment) {
    if (rank != 5 || segment.ending != timeline::Ending::finalized) return;
    std::memset(static_cast<void*>(&segment.arrivals), 0, sizeof(std::uint64_t));
  };
  Job job(execution, ledger, {.on_written = set_back});
  EXPECT_TRUE(job.finish());
  EXPECT_LT(ledger.world().next, 120);
  EXPECT_THAT(ledger.world().closed.value(), HasSubstr(kRecordingStopped));
}

constexpr SimTime kDeath{1'010 * kMilli};

// The launcher ends all other ranks a little later.
std::string reason_after(std::vector<RankEnd> ends, Scenario scenario = solver(2'000, kMilli)) {
  scenario.sigterm = kDeath + 200 * kMilli;
  const Execution execution(scenario);
  Ledger ledger;
  Job job(execution, ledger, {.ends = std::move(ends)});
  EXPECT_TRUE(job.finish());
  return ledger.world().closed.value();
}

TEST(EarlyEnd, AKilledRankIsNamedAheadOfThoseThatFollowIt) {
  for (const auto how :
       {timeline::Ending::running, timeline::Ending::exited, timeline::Ending::aborted}) {
    for (const std::uint32_t follower : {0, 4, 6}) {
      EXPECT_EQ(reason_after({{5, kDeath}, {follower, kDeath + 2 * kMilli, how}}),
                "rank 5 was the first to end, without MPI_Finalize");
    }
  }
}

TEST(EarlyEnd, AnAbortIsNamedAheadOfTheRanksThatItEnds) {
  EXPECT_EQ(reason_after({{5, kDeath, timeline::Ending::aborted}}),
            "rank 5 called MPI_Abort with code 0");
}

TEST(EarlyEnd, EndsWithinTheClocksErrorAreASet) {
  Scenario scenario = solver(2'000, kMilli);
  scenario.synchronising = false;
  scenario.conditions.links.latency_ns = 3 * kMilli;
  EXPECT_EQ(reason_after({{5, kDeath}, {2, kDeath + 2 * kMilli}}, scenario),
            "ranks 2,5 ended without MPI_Finalize, too close together to tell which was first");
}

TEST(EarlyEnd, AnAgentThatLooksLateKeepsItsRankInTheSet) {
  Scenario scenario = solver(2'000, kMilli);
  scenario.conditions.faults = {
      {FaultKind::pause, NodeId{4}, {}, kDeath - kMilli, kDeath + 10 * kMilli}};
  EXPECT_EQ(
      reason_after(
          {{5, kDeath}, {4, kDeath + kMilli}, {6, kDeath + 2 * kMilli, timeline::Ending::aborted}},
          scenario),
      "rank 6 called MPI_Abort with code 0 and rank 5 ended without MPI_Finalize, too close "
      "together to tell which was first");
}

TEST(EarlyEnd, ALostHostIsNamedAheadOfTheRanksThatFollowIt) {
  Scenario scenario = solver(2'000, kMilli);
  scenario.conditions.faults = {{FaultKind::vanish, NodeId{6}, {}, kDeath, SimTime::never()}};
  EXPECT_THAT(reason_after({{4, kDeath + 2 * kMilli}}, scenario),
              testing::ContainsRegex("could not reach host [^;]* \\(nodes? 6.*; of the ranks heard "
                                     "from, rank 4 was the first"));
}

TEST(EarlyEnd, ACrowdIsNotListed) {
  Scenario scenario = solver(2'000, kMilli);
  scenario.ranks = 40;
  std::vector<RankEnd> ends;
  for (std::uint32_t rank = 0; rank < scenario.ranks; ++rank) ends.push_back({rank, kDeath});
  EXPECT_EQ(reason_after(ends, scenario),
            "many ranks ended without MPI_Finalize, too close together to tell which was first");
}

TEST(MpiJob, AJobThatEndsBeforeItsAgentsHaveMetIsSaved) {
  Scenario scenario = solver(100);
  scenario.conditions.faults = {{FaultKind::cut, NodeId{2}, {}, {-kSecond}, {300 * kMilli}}};
  EXPECT_EQ(SoundJob(scenario).findings.generations, 100);
}

TEST(MpiJob, AgentsEndWithinTwoSecondsOfTheRanksIfAHostHasLongBeenCutOff) {
  Scenario scenario = solver(80, 100 * kMilli);
  scenario.conditions.faults = {{FaultKind::cut, NodeId{2}, {}, {kSecond}}};
  const Execution execution(scenario);
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger).run_until(execution.end() + 2 * kSecond));
  EXPECT_EQ(ledger.world().next, 80);
}

TEST(MpiJob, CollectivesBracketClocksMoreTightlyThanSlowLinks) {
  const auto median_error_ns = [](bool synchronising) {
    Scenario scenario = solver(20'000, 100 * kMicro);
    scenario.jitter = 0.01;
    scenario.fan_in = 2;
    scenario.conditions.links.latency_ns = 50 * kMicro;
    scenario.synchronising = synchronising;
    std::vector<Nanos> errors_ns = SoundJob(scenario).findings.errors_ns;
    std::ranges::sort(errors_ns);
    return errors_ns.at(errors_ns.size() / 2);
  };
  EXPECT_GT(median_error_ns(false), 50 * kMicro);
  EXPECT_LT(median_error_ns(true), 6 * kMicro);
}

}  // namespace
}  // namespace lastin::mpi_sim
