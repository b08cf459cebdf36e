// From simulated jobs that stand still, through what their agents save, to who is named.
#include <gmock/gmock.h>

#include "agent/missing/saved_stall.h"
#include "mpi_sim/job.h"
#include "query/commands/why/generation.h"
#include "query/live/run_watch.h"
#include "query/live/wait_graph.h"
#include "query/simulated_store.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

using WaitKind = JobStall::Wait::Kind;

struct StallLog final : RecordSink {
  void open(BarrierId, const BarrierInfo& /*info*/) override {}
  void append(BarrierId, Record /*record*/) override {}
  void append(BarrierId, RecordColumns /*columns*/) override {}
  void drop(BarrierId, Generation, const std::string& /*reason*/) override {}
  void close(BarrierId, const std::string& /*failure*/) override {}
  void waiting_for(BarrierId, Generation, const NodeSet& /*missing*/) override {}
  void silent(const Silence& /*silence*/) override {}
  void add_facts(const std::string& log, const std::string& piece) override {
    if (log == kStallLog) pieces.push_back(piece);
  }

  std::vector<std::string> pieces;
};

struct WatchedJob {
  explicit WatchedJob(const Scenario& scenario, const JobOptions& options = {})
      : ranks(scenario.ranks), execution(scenario), job(execution, log, options) {}

  JobStall at(Nanos time_ns) {
    job.run_until(SimTime{} + time_ns);
    return log.pieces.empty() ? JobStall() : decode_job_stall(log.pieces.back(), ranks);
  }
  query::WaitEnds ends_at(Nanos time_ns) { return query::follow_waits(at(time_ns), ranks); }

  std::uint32_t ranks;
  Execution execution;
  StallLog log;
  Job job;
};

// Rank 5 stays in its own code from its third step, some 25 ms into the job.
Scenario halo_that_hangs(std::uint32_t ranks, Nanos length_ns) {
  return {.ranks = ranks,
          .ranks_per_host = 4,
          .fan_in = 2,
          .step = {{Verb::post, 10 * kMilli}, {Verb::waitall, kMilli}, {Verb::allreduce, kMilli}},
          .steps = 5,
          .delays = {{6, 5, DelayKind::extra_work, length_ns}}};
}

TEST(Hang, IsFollowedAcrossHostsAndOutlastsTheJob) {
  Scenario scenario = halo_that_hangs(16, 60 * kSecond);
  scenario.sigterm = SimTime{} + 3'500 * kMilli;
  WatchedJob watched(scenario);
  EXPECT_TRUE(watched.at(900 * kMilli).empty());
  EXPECT_EQ(watched.ends_at(1'400 * kMilli).holders.to_string(), "5");

  const JobStall last = watched.at(30 * kSecond);
  EXPECT_NEAR(last.seen_ns - last.since_ns, 3'500 * kMilli, 150 * kMilli);
  std::map<std::string, std::string> calls;
  for (const auto& [place, ranks] : last.places) {
    if (place.doing == JobStall::Doing::in_call)
      calls[place.stack.at(0).function] = ranks.to_string();
  }
  EXPECT_THAT(calls, testing::ElementsAre(testing::Pair("MPI_Allreduce", "0-3,7-15"),
                                          testing::Pair("MPI_Waitall", "4,6")));
}

TEST(Hang, IsInTheReasonOfAJobThatHasFallenSilent) {
  Scenario scenario = halo_that_hangs(8, 60 * kSecond);
  scenario.sigterm = SimTime{} + 3'500 * kMilli;
  query::SimulatedStore store;
  query::Source world = query::open_barrier(store.record(Execution(scenario)), "", "world");
  const Progress silent{.log = world.log, .silent_ns = 5 * kSecond};
  world.cut = std::make_shared<query::CutSteps>(query::CutSteps{silent});
  EXPECT_THAT(query::why(world, Generation{2}).reason.text,
              testing::ContainsRegex("is silent.*held up by rank 5"));
}

TEST(Hang, IsTakenBackWhenTheStepEnds) {
  WatchedJob watched(halo_that_hangs(8, 2 * kSecond));
  EXPECT_FALSE(watched.at(1'900 * kMilli).empty());
  EXPECT_TRUE(watched.at(2'300 * kMilli).empty());
}

TEST(Hang, IsNotWorkThatAlwaysTakesLong) {
  Scenario scenario{.ranks = 4, .ranks_per_host = 2, .step = {{Verb::allreduce}}, .steps = 5};
  for (std::uint32_t call = 0; call < 5; ++call) scenario.uneven_ns[{call, 3}] = 2 * kSecond;
  WatchedJob watched(scenario);
  EXPECT_TRUE(watched.at(4'500 * kMilli).empty());
  const std::size_t while_new = watched.log.pieces.size();
  ASSERT_TRUE(watched.job.finish());
  EXPECT_EQ(watched.log.pieces.size(), while_new);
}

TEST(Hang, IsNotHiddenByWorkThatOnceTookLong) {
  Scenario scenario{
      .ranks = 4, .ranks_per_host = 2, .step = {{Verb::allreduce, kMilli}}, .steps = 5};
  scenario.delays = {{2, 3, DelayKind::extra_work, 20 * kSecond},
                     {4, 3, DelayKind::extra_work, 60 * kSecond}};
  EXPECT_EQ(WatchedJob(scenario).ends_at(22 * kSecond).holders.to_string(), "3");
}

TEST(Hang, IsTakenBackByASuccessorThatCannotMeetTheOthers) {
  Scenario scenario = halo_that_hangs(8, 3 * kSecond);
  scenario.steps = 500;
  scenario.conditions.faults = {
      {.node = NodeId{4}, .from = SimTime{} + 1'900 * kMilli, .until = SimTime{} + 20 * kSecond}};
  WatchedJob watched(scenario, {.kills = {{NodeId{0}, SimTime{} + 2 * kSecond}}});
  EXPECT_EQ(watched.ends_at(2'900 * kMilli).holders.to_string(), "5");
  EXPECT_TRUE(watched.at(3'500 * kMilli).empty());
}

TEST(Hang, ThatEndedWhileNoAgentRanIsTakenBackByOneThatStaysAlone) {
  Scenario scenario = halo_that_hangs(8, 2 * kSecond);
  scenario.steps = 600;
  scenario.conditions.faults = {
      {.node = NodeId{4}, .from = SimTime{} + 1'900 * kMilli, .until = SimTime{} + 20 * kSecond}};
  WatchedJob watched(scenario, {.kills = {{NodeId{0}, SimTime{} + 2 * kSecond}}});
  EXPECT_EQ(watched.ends_at(1'990 * kMilli).holders.to_string(), "5");
  EXPECT_TRUE(watched.at(6 * kSecond).empty());
}

TEST(Hang, IsNotTheOutputOfTheLastRankAfterTheOthersHaveExited) {
  Scenario scenario{.ranks = 3, .ranks_per_host = 3, .step = {{Verb::allreduce}}, .steps = 5};
  for (const std::uint32_t rank : {0, 1, 2})
    scenario.delays.push_back({4, rank, DelayKind::extra_work, 60 * kSecond});
  const SimTime exit = SimTime{} + 100 * kMilli;
  WatchedJob watched(scenario, {.ends = {{1, exit, timeline::Ending::exited},
                                         {2, exit, timeline::Ending::exited}}});
  EXPECT_TRUE(watched.at(15 * kSecond).empty());
}

TEST(Hang, IsTakenBackIfTheJobIsEndedJustAfterItWentOn) {
  for (const std::uint32_t rank : {0, 5, 15}) {
    for (const Nanos later_ms : {3, 10, 25}) {
      Scenario scenario = halo_that_hangs(16, 3 * kSecond);
      scenario.steps = 100;
      const SimTime abort = Execution(scenario).span(scenario.delays[0]).to + later_ms * kMilli;
      scenario.sigterm = abort + 10 * kMilli;
      WatchedJob watched(scenario, {.ends = {{rank, abort, timeline::Ending::aborted}}});
      EXPECT_TRUE(watched.at(30 * kSecond).empty()) << rank << " after " << later_ms;
    }
  }
}

TEST(Hang, NamesNoRankWhoseAgentIsAway) {
  Scenario scenario = halo_that_hangs(8, 60 * kSecond);
  scenario.conditions.faults = {
      {.node = NodeId{4}, .from = SimTime{} + 2 * kSecond, .until = SimTime{} + 6 * kSecond}};
  WatchedJob watched(scenario);
  const query::WaitEnds away = watched.ends_at(5'900 * kMilli);
  EXPECT_EQ(away.unheard.to_string(), "4-7");
  EXPECT_TRUE(away.holders.empty() && away.cycle.empty());
  EXPECT_EQ(watched.ends_at(8 * kSecond).holders.to_string(), "5");
}

TEST(Hang, IsFoundAgainByTheFirstAgentsSuccessor) {
  WatchedJob watched(halo_that_hangs(8, 60 * kSecond),
                     {.kills = {{NodeId{0}, SimTime{} + 2 * kSecond}}});
  const JobStall last = watched.at(6 * kSecond);
  EXPECT_EQ(watched.job.deaths(), 1);
  EXPECT_GT(last.seen_ns - last.since_ns, 4 * kSecond);
  EXPECT_EQ(query::follow_waits(last, 8).holders.to_string(), "5");
}

TEST(Hang, IsNotTakenBackWhileItLastsWhicheverAgentIsRestarted) {
  for (const std::uint32_t agent : {0, 4, 12}) {
    WatchedJob watched(halo_that_hangs(16, 4 * kSecond),
                       {.kills = {{NodeId{agent}, SimTime{} + 2 * kSecond}}});
    for (Nanos time_ns = 1'500 * kMilli; time_ns < 4 * kSecond; time_ns += 20 * kMilli)
      ASSERT_EQ(watched.ends_at(time_ns).holders.to_string(), "5") << agent << " at " << time_ns;
    EXPECT_TRUE(watched.at(4'500 * kMilli).empty());
  }
}

TEST(Hang, CostsNoAgentMoreInALargerJob) {
  const auto most_bytes = [](std::uint32_t ranks) {
    WatchedJob watched(halo_that_hangs(ranks, 60 * kSecond));
    const auto received = [&](std::uint32_t agent) {
      return watched.job.host(NodeId{agent}).traffic().received_bytes;
    };
    // Between two windows of totals, which every host sends to the first.
    EXPECT_TRUE(watched.at(kSecond).empty());
    std::map<std::uint32_t, std::uint64_t> before;
    for (std::uint32_t agent = 0; agent < ranks; agent += 4) before[agent] = received(agent);
    EXPECT_EQ(watched.ends_at(1'800 * kMilli).holders.to_string(), "5");
    std::uint64_t most = 0;
    for (const auto& [agent, bytes] : before) most = std::max(most, received(agent) - bytes);
    return std::pair(most, watched.log.pieces.at(0).size());
  };
  const auto [small_traffic, small_piece] = most_bytes(32);
  const auto [large_traffic, large_piece] = most_bytes(256);
  EXPECT_LT(large_traffic, small_traffic * 3 / 2);
  EXPECT_LT(large_piece, small_piece + 16);
}

// Each half of the job has a loop of its own, for four seconds.
Scenario two_components(bool strided) {
  return {.ranks = 8,
          .ranks_per_host = 2,
          .fan_in = 2,
          .splits = {{2, strided}},
          .prologue = {{Verb::split, kMilli, 1}},
          .step = {{Verb::allreduce, 20 * kMilli, 1}},
          .steps = 200};
}

TEST(Hang, OfOneComponentIsToldWhileAnotherGoesOn) {
  for (const bool strided : {false, true}) {
    Scenario scenario = two_components(strided);
    scenario.delays = {{3, 5, DelayKind::extra_work, 3 * kSecond}};
    WatchedJob watched(scenario);
    const query::WaitEnds ends = watched.ends_at(1'500 * kMilli);
    EXPECT_TRUE(ends.stuck);
    EXPECT_EQ(ends.holders.to_string(), "5");
    EXPECT_EQ(ends.still.to_string(), strided ? "1,3,5,7" : "4-7");
    EXPECT_TRUE(watched.at(3'400 * kMilli).empty());
  }
}

// Ranks 4 to 7 are one part, on two hosts. The other part goes on for longer than this.
Scenario part_that_hangs(std::uint32_t rank, Nanos length_ns, std::uint32_t fan_in = 2) {
  Scenario scenario = two_components(false);
  scenario.fan_in = fan_in;
  scenario.steps = 600;
  scenario.delays = {{3, rank, DelayKind::extra_work, length_ns}};
  return scenario;
}

TEST(Hang, OfAPartThatWaitsForASilentHostIsTold) {
  for (const std::uint32_t fan_in : {1, 2, 4}) {
    Scenario scenario = part_that_hangs(7, 60 * kSecond, fan_in);
    scenario.conditions.faults = {
        {.node = NodeId{6}, .from = SimTime{} + 500 * kMilli, .until = SimTime{} + 5 * kSecond}};
    WatchedJob watched(scenario);
    const query::WaitEnds ends = watched.ends_at(4 * kSecond);
    EXPECT_TRUE(ends.stuck && ends.holders.empty() && ends.may_be_idle) << fan_in;
    EXPECT_EQ(ends.still.to_string() + " " + ends.going_on.to_string(), "4-5 0-3");
    EXPECT_EQ(watched.ends_at(8 * kSecond).holders.to_string(), "7");
  }
}

TEST(Hang, OfAPartOutlastsTheSilenceOfItsWaitersButNotItsEnd) {
  Scenario scenario = part_that_hangs(5, 6 * kSecond);
  scenario.delays.push_back({3, 4, DelayKind::extra_work, 6 * kSecond});
  scenario.conditions.faults = {
      {.node = NodeId{6}, .from = SimTime{} + 2 * kSecond, .until = SimTime{} + 9 * kSecond}};
  WatchedJob watched(scenario);
  for (Nanos time_ns = 1'500 * kMilli; time_ns < 6 * kSecond; time_ns += 50 * kMilli)
    ASSERT_EQ(watched.ends_at(time_ns).holders.to_string(), "4-5") << time_ns;
  EXPECT_TRUE(watched.ends_at(6'500 * kMilli).holders.empty());
}

TEST(Hang, OfAPartIsNotTakenBackWhicheverAgentIsRestarted) {
  for (const std::uint32_t agent : {0, 2, 4, 6}) {
    for (const std::uint32_t per_host : {2, 4}) {
      if (agent % per_host != 0) continue;
      Scenario scenario = part_that_hangs(7, 5 * kSecond);
      scenario.ranks_per_host = per_host;
      WatchedJob watched(scenario, {.kills = {{NodeId{agent}, SimTime{} + 2 * kSecond}}});
      for (Nanos time_ns = 1'500 * kMilli; time_ns < 5 * kSecond; time_ns += 20 * kMilli)
        ASSERT_EQ(watched.ends_at(time_ns).holders.to_string(), "7") << agent << " at " << time_ns;
      EXPECT_TRUE(watched.at(5'500 * kMilli).empty());
    }
  }
}

TEST(Hang, IsNoWaitThatAComponentHasInEveryStep) {
  Scenario scenario = two_components(true);
  scenario.steps = 500;
  for (std::uint32_t call = 2; call < 7; ++call) scenario.uneven_ns[{call, 5}] = 2 * kSecond;
  WatchedJob watched(scenario);
  EXPECT_TRUE(watched.at(4'500 * kMilli).empty());
  const std::size_t while_new = watched.log.pieces.size();
  ASSERT_TRUE(watched.job.finish());
  EXPECT_EQ(watched.log.pieces.size(), while_new);
}

// In every other one, the parts of its first split never meet again.
Scenario generated_job(std::uint64_t seed) {
  Scenario scenario = random_scenario(seed, 4 + seed * 7 % 13, 0, Weather::calm);
  if (seed % 2 == 0) return scenario;
  scenario.splits = {{2, seed % 4 == 1}};
  scenario.prologue = {{Verb::split, kMilli, 1}};
  std::erase_if(scenario.step, [](const Statement& one) { return one.verb > Verb::bcast; });
  for (Statement& statement : scenario.step) statement.communicator = 1;
  scenario.step.back().work_ns = 100 * kMilli;
  scenario.delays.clear();
  return scenario;
}

Delay add_hang(Scenario& scenario, std::uint64_t seed) {
  sim::Random random(seed);
  const Delay hang{static_cast<std::uint32_t>(random.up_to(scenario.calls() / 3)),
                   static_cast<std::uint32_t>(random.up_to(scenario.ranks - 1)),
                   DelayKind::extra_work, 60 * kSecond};
  std::erase_if(scenario.delays, [&](const Delay& one) { return one.call >= hang.call; });
  scenario.delays.push_back(hang);
  return hang;
}

TEST(Hang, IsNamedWithinTwoSecondsInGeneratedJobs) {
  for (std::uint64_t seed = 0; seed < 2 * seed_count(100); ++seed) {
    Scenario scenario = generated_job(seed);
    const Delay hang = add_hang(scenario, seed);
    WatchedJob watched(scenario);
    const query::WaitEnds ends =
        watched.ends_at(watched.execution.span(hang).from.ns + 2 * kSecond);
    EXPECT_EQ(ends.holders.to_string() + ends.cycle.to_string(), std::to_string(hang.rank))
        << "seed " << seed << ", call " << hang.call << ": " << describe(scenario);
  }
}

TEST(Hang, BehindADeadRankIsNamedWithinTwoSecondsAndGoesOnInGeneratedJobs) {
  for (std::uint64_t seed = 0; seed < 2 * seed_count(100); ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = generated_job(seed);
    const Delay hang = add_hang(scenario, seed);
    const SimTime death = Execution(scenario).span(hang).from + kMilli;
    const auto how = seed % 3 == 0 ? timeline::Ending::exited : timeline::Ending::running;
    WatchedJob watched(scenario, {.ends = {{hang.rank, death, how}}});
    for (const Nanos later_ns : {2 * kSecond, 5 * kSecond}) {
      const JobStall stall = watched.at(death.ns + later_ns);
      const query::WaitEnds ends = query::follow_waits(stall, scenario.ranks);
      EXPECT_EQ(ends.holders.to_string() + ends.cycle.to_string(), std::to_string(hang.rank));
      EXPECT_EQ(stall.ranks(JobStall::Doing::dead), ends.holders);
      EXPECT_FALSE(ends.may_be_idle);
      EXPECT_GT(stall.seen_ns, watched.job.run_time_ns(death) + later_ns - 1'200 * kMilli);
    }
  }
}

// A launcher ends the first host's ranks a second after the death, wherever they are.
TEST(Hang, BehindADeadRankNamesNoneOfTheLaunchersVictims) {
  for (const Nanos work_ns : {10 * kMilli, 60 * kSecond}) {
    const Scenario scenario{.ranks = 6,
                            .ranks_per_host = 2,
                            .step = {{Verb::allreduce, 10 * kMilli}},
                            .steps = 8,
                            .delays = {{4, 5, DelayKind::extra_work, 60 * kSecond},
                                       {4, 0, DelayKind::extra_work, work_ns},
                                       {4, 1, DelayKind::extra_work, work_ns}}};
    const SimTime death = Execution(scenario).span(scenario.delays[0]).from + kMilli;
    WatchedJob watched(scenario,
                       {.ends = {{5, death}, {0, death + kSecond}, {1, death + kSecond}}});
    const query::WaitEnds ends = watched.ends_at(death.ns + 3 * kSecond);
    EXPECT_EQ(ends.holders.to_string() + ends.cycle.to_string(), "5") << work_ns;
  }
}

TEST(Hang, BehindTwoCrashesNamesBothIfTheLauncherEndsNobody) {
  const Scenario scenario{.ranks = 4,
                          .ranks_per_host = 4,
                          .step = {{Verb::allreduce, 10 * kMilli}},
                          .steps = 8,
                          .delays = {{4, 1, DelayKind::extra_work, 60 * kSecond},
                                     {4, 3, DelayKind::extra_work, 60 * kSecond}}};
  const SimTime death = Execution(scenario).span(scenario.delays[0]).from + kMilli;
  WatchedJob watched(scenario, {.ends = {{1, death}, {3, death + kSecond}}});
  EXPECT_EQ(watched.ends_at(death.ns + 5 * kSecond).holders.to_string(), "1,3");
}

TEST(Hang, StaysAsItWasWhileGeneratedJobsAreKilledRankByRank) {
  for (std::uint64_t seed = 0; seed < 2 * seed_count(25); seed += 2) {
    SCOPED_TRACE(seed);
    Scenario scenario = generated_job(seed);
    const Delay hang = add_hang(scenario, seed);
    const SimTime limit = Execution(scenario).span(hang).from + 3 * kSecond;
    sim::Random random(seed);
    JobOptions options;
    for (std::uint32_t rank = 0; rank < scenario.ranks; ++rank) {
      if (random.up_to(1) == 0) options.ends.push_back({rank, limit + rank * 100 * kMilli});
    }
    scenario.sigterm = limit + 5 * kSecond;
    WatchedJob watched(scenario, options);
    const JobStall before = watched.at(limit.ns - 1);
    const JobStall after = watched.at(limit.ns + 30 * kSecond);
    EXPECT_FALSE(before.empty());
    EXPECT_EQ(after.places, before.places);
    EXPECT_EQ(after.waits, before.waits);
  }
}

TEST(Hang, IsNeverToldOfGeneratedJobsThatAreHealthy) {
  for (std::uint64_t seed = 0; seed < 2 * seed_count(25); ++seed) {
    WatchedJob watched(generated_job(seed));
    ASSERT_TRUE(watched.job.finish());
    EXPECT_TRUE(watched.log.pieces.empty()) << "seed " << seed;
  }
}

NodeSet from_to(std::uint32_t first, std::uint32_t last) {
  return NodeSet::of_range(NodeId{first}, NodeId{last});
}

// Ranks 1 and 2 wait for each other, 0 waits for 1, and 3 is in its own code.
JobStall pair_and_bystander(WaitKind kind) {
  JobStall stall;
  stall.places[{JobStall::Doing::in_call}] = from_to(0, 2);
  stall.places[{JobStall::Doing::blocked}] = from_to(3, 3);
  stall.waits[{kind, 1}] = from_to(0, 1);
  stall.waits[{kind, -1}] = from_to(2, 2);
  return stall;
}

TEST(WaitGraph, ACycleLeavesOutThoseBehindItAndThoseThatNobodyAwaits) {
  const query::WaitEnds ends = query::follow_waits(pair_and_bystander(WaitKind::peer), 4);
  EXPECT_EQ(ends.cycle.to_string(), "1-2");
  EXPECT_TRUE(ends.holders.empty());
}

TEST(WaitGraph, ACycleOfUnsureWaitsCountsOnlyIfAllRanksWait) {
  JobStall stall = pair_and_bystander(WaitKind::maybe_peer);
  EXPECT_TRUE(query::follow_waits(stall, 4).cycle.empty());
  stall.waits[{WaitKind::collective, 7, from_to(0, 3)}] = from_to(3, 3);
  EXPECT_EQ(query::follow_waits(stall, 4).cycle.to_string(), "1-2");
}

TEST(WaitGraph, TheLaunchersVictimsAreNotNamedThoughTheFirstDeathIsUnreported) {
  JobStall stall{.partial = true};
  stall.places[{JobStall::Doing::dead}] = from_to(0, 1);
  stall.places[{JobStall::Doing::in_call}] = from_to(2, 2);
  stall.waits = {{{WaitKind::any, 0, from_to(0, 3)}, from_to(0, 1)},
                 {{WaitKind::peer, -1}, from_to(2, 2)}};
  const query::WaitEnds ends = query::follow_waits(stall, 4);
  EXPECT_EQ(ends.holders.to_string() + ends.cycle.to_string(), "");
}

TEST(WaitGraph, RanksInUnlikeCollectivesWaitForEachOther) {
  const auto cycle_of = [](const char* most, const char* odd) {
    JobStall stall;
    stall.places[{JobStall::Doing::in_call, {{most}, {"step"}}}] = from_to(0, 2);
    stall.places[{JobStall::Doing::in_call, {{odd}, {"fail"}}}] = from_to(3, 3);
    stall.waits[{WaitKind::collective, 7, from_to(0, 3)}] = from_to(0, 3);
    return query::follow_waits(stall, 4).cycle.to_string();
  };
  EXPECT_EQ(cycle_of("MPI_Allreduce", "MPI_Barrier"), "0-3");
  EXPECT_EQ(cycle_of("MPI_File_write_at_all", "MPI_File_close"), "0-3");
  EXPECT_EQ(cycle_of("MPI_Allreduce", "MPI_Allreduce_c"), "");
  EXPECT_EQ(cycle_of("MPI_File_write_at_all", "MPI_File_write_all"), "");
  EXPECT_EQ(cycle_of("MPI_Wait", "MPI_Waitall"), "");
}

TEST(WaitGraph, AWaitThatARankWhichGoesOnCanEndIsNoHang) {
  JobStall stall{.partial = true};
  stall.places[{JobStall::Doing::in_call}] = from_to(0, 0);
  stall.places[{JobStall::Doing::blocked}] = from_to(1, 1);
  for (const WaitKind kind : {WaitKind::any, WaitKind::collective}) {
    stall.waits = {{{kind, 0, from_to(0, 2)}, from_to(0, 0)}};
    EXPECT_FALSE(query::follow_waits(stall, 3).stuck);
    stall.waits = {{{kind, 0, from_to(0, 1)}, from_to(0, 0)}};
    EXPECT_EQ(query::follow_waits(stall, 3).holders.to_string(), "1");
  }
  stall.waits = {{{WaitKind::peer, 2}, from_to(0, 0)}};
  EXPECT_FALSE(query::follow_waits(stall, 3).stuck);
  EXPECT_EQ(decode_job_stall(encode_job_stall(stall), 3), stall);
}

// Ranks 0 and 1 have sent to rank 2 and entered a barrier. Rank 3 waits for its broadcast.
TEST(WaitGraph, ARankIsInNoDeadlockUntilItHasPolledAgain) {
  for (const Nanos polled_ns : {9 * kSecond, 11 * kSecond}) {
    JobStall stall{.since_ns = 10 * kSecond};
    stall.places[{JobStall::Doing::in_call}] = from_to(0, 3).without(from_to(2, 2));
    stall.places[{JobStall::Doing::polling}] = from_to(2, 2);
    stall.waits = {{{WaitKind::collective, 1, from_to(0, 3)}, from_to(0, 1)},
                   {{WaitKind::collective, 2, from_to(2, 3)}, from_to(3, 3)},
                   {{WaitKind::any, 0, from_to(0, 3)}, from_to(2, 2)},
                   {{WaitKind::any, polled_ns, from_to(0, 3)}, from_to(2, 2)}};
    const query::WaitEnds ends = query::follow_waits(stall, 4);
    EXPECT_EQ(ends.holders.to_string(), polled_ns < stall.since_ns ? "2" : "");
    EXPECT_EQ(ends.cycle.to_string(), polled_ns < stall.since_ns ? "" : "0-3");
  }
}

TEST(WaitGraph, APartThatWaitsOutsideMpiMayBeIdleWhileOthersGoOn) {
  for (const JobStall::Doing doing : {JobStall::Doing::blocked, JobStall::Doing::stopped}) {
    JobStall stall{.partial = true};
    stall.places[{JobStall::Doing::in_call}] = from_to(0, 0);
    stall.places[{doing}] = from_to(1, 1);
    stall.waits[{WaitKind::peer, 1}] = from_to(0, 0);
    EXPECT_EQ(query::follow_waits(stall, 3).may_be_idle, doing == JobStall::Doing::blocked);
    EXPECT_FALSE(query::follow_waits(stall, 2).may_be_idle);
  }
}

// Rank 3 waits for rank 2, and perhaps for 1. Ranks 0 and 1 then die, the second by the launcher.
TEST(SavedStall, OfAPartChangesOnlyWithTheDeathOfARankThatItAwaits) {
  for (const bool awaits_the_dead : {false, true}) {
    JobStall part{.since_ns = kSecond, .partial = true};
    part.places = {{{JobStall::Doing::blocked}, from_to(2, 2)},
                   {{JobStall::Doing::in_call}, from_to(3, 3)}};
    part.waits[{WaitKind::maybe_peer, -1}] = from_to(3, 3);
    if (awaits_the_dead) part.waits[{WaitKind::maybe_peer, -2}] = from_to(3, 3);
    JobStall ended = part;
    ended.since_ns = 9 * kSecond;
    ended.places[{JobStall::Doing::dead}] = from_to(0, 1);
    ended.waits[{WaitKind::any, 0, from_to(0, 3)}] = from_to(1, 1);
    agent::SavedStall saved;
    for (const JobStall& look : {part, ended})
      saved.update({}, look, agent::SavedStall::Stage::running);
    EXPECT_EQ(saved.get(), awaits_the_dead ? ended : part);
  }
}

TEST(HangNews, ASecondCulpritIsToldOnceWhileTheFirstHangLasts) {
  query::HangNews news(4 * kSecond);
  std::vector<int> told;
  for (int second = 1; second < 30; ++second) {
    // Rank 1 stops at second 10, and a rank that only waits at 20.
    const int since = (second - 1) / 10 * 10;
    if (news.is_news(since * kSecond, (second - since) * kSecond, from_to(since == 0 ? 2 : 1, 2)))
      told.push_back(second);
  }
  EXPECT_THAT(told, testing::ElementsAre(4, 14));
}

TEST(HangNews, AHangThatIsFoundAgainIsNotToldAgain) {
  query::HangNews news(kSecond);
  EXPECT_TRUE(news.is_news(kSecond, 2 * kSecond, from_to(2, 2)));
  news.saw_none();
  EXPECT_FALSE(news.is_news(kSecond, 5 * kSecond, from_to(2, 2)));
  news.saw_none();
  EXPECT_TRUE(news.is_news(6'100 * kMilli, kSecond, from_to(2, 2)));
}

TEST(WaitGraph, AnIrregularMeshIsBoundedAndKeepsItsHolder) {
  constexpr std::uint32_t kRanks = 600;
  JobStall all;
  for (std::uint32_t rank = 0; rank < kRanks; ++rank) {
    JobStall one;
    one.places[{JobStall::Doing::in_call, {{std::to_string(rank)}}}] = from_to(rank, rank);
    if (rank + 1 < kRanks) one.waits[{WaitKind::peer, kRanks - 1 - rank}] = from_to(rank, rank);
    all.add(one);
  }
  EXPECT_LE(all.places.size(), JobStall::kMostStacks + 1);
  EXPECT_LE(all.waits.size(), JobStall::kMostWaits + 1);
  const query::WaitEnds ends = query::follow_waits(all, kRanks);
  EXPECT_EQ(ends.holders.to_string(), "599");
  EXPECT_EQ(ends.waiting.to_string(), "0-598");
}

TEST(StallPiece, IsRefusedIfCutShortOrAboutOtherRanks) {
  JobStall stall = pair_and_bystander(WaitKind::peer);
  const std::string piece = encode_job_stall(stall);
  EXPECT_EQ(decode_job_stall(piece, 4), stall);
  EXPECT_THROW(decode_job_stall(piece, 3), Malformed);
  stall.dead_since = from_to(3, 3);
  EXPECT_EQ(decode_job_stall(encode_job_stall(stall), 4), stall);
  stall.silent = from_to(0, 1);
  EXPECT_EQ(decode_job_stall(encode_job_stall(stall), 4), stall);
  for (std::size_t size = 0; size < piece.size(); ++size)
    EXPECT_THROW(decode_job_stall(piece.substr(0, size), 4), Malformed);
  stall.waits[{WaitKind::peer, -2}] = from_to(1, 1);
  EXPECT_THROW(decode_job_stall(encode_job_stall(stall), 4), Malformed);
}

}  // namespace
}  // namespace lastin::mpi_sim
