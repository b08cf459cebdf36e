// What readers say of a simulated job one of whose agents was killed, stopped or cut off.
#include <gmock/gmock.h>

#include "less_evidence/answers.h"
#include "less_evidence/memory_store.h"
#include "query/commands/experiment/experiment_sums.h"
#include "query/commands/profile/profile.h"

namespace lastin::query {
namespace {

using less_evidence::MemoryStore;
using less_evidence::Shown;
using mpi_sim::DelayKind;
using mpi_sim::Scenario;
using mpi_sim::Verb;
using sim::FaultKind;
using sim::SimTime;

struct FaultedJob {
  explicit FaultedJob(const Scenario& scenario, std::vector<mpi_sim::AgentKill> kills = {})
      : store(MemoryStore::of(scenario, {.spills = true, .kills = std::move(kills)},
                              !scenario.marks.empty())),
        reader(store.reader()) {}

  [[nodiscard]] Source open(const less_evidence::Question& question = {}) const {
    return question.open(*reader);
  }
  [[nodiscard]] std::map<Generation, Record> saved(
      const less_evidence::Question& question = {}) const {
    std::map<Generation, Record> records;
    for (const auto& [number, record] : less_evidence::shown_by(open(question))) {
      if (record) records.emplace(number, *record);
    }
    return records;
  }

  MemoryStore store;
  std::unique_ptr<Reader> reader;
};

void mark_every_step(Scenario& scenario) {
  for (std::uint32_t step = 1; step <= scenario.steps; ++step) {
    scenario.marks.emplace(scenario.prologue.size() + (step - 1) * scenario.step.size(),
                           mpi_sim::Mark{step});
  }
}

void take_away(Scenario& scenario, FaultKind kind, NodeId agent, Nanos from_ns, Nanos to_ns) {
  scenario.conditions.faults.push_back({kind, agent, {}, {from_ns}, {to_ns}});
}

// 10,000 calls a second, so that the rings of entries come round in about two.
Scenario busy_halos(std::uint32_t steps) {
  Scenario scenario{.step = {{Verb::sendrecv, 5 * kMilli, 0, 1, "exchange"}}, .steps = steps};
  scenario.step.resize(100, {Verb::sendrecv, 50 * kMicro});
  return scenario;
}

TEST(AfterARestart, ACallKeepsTheNameThatTellsItFromTheSetUps) {
  const Scenario scenario{.prologue = {{.work_ns = kMicro, .function = "set_up", .layered = true},
                                       {Verb::bcast, kMicro},
                                       {Verb::bcast, kSecond}},
                          .step = {{.work_ns = 10 * kMilli, .function = "cfl", .layered = true}},
                          .steps = 6'000};
  const FaultedJob job(scenario, {{NodeId{0}, {55 * kSecond}}});
  std::set<std::string> calls;
  for (const auto& [number, record] : job.saved({"world"})) calls.emplace(record.call.name());
  EXPECT_EQ(calls.size(), 2U);
  EXPECT_EQ(job.saved().size(), 6'000U);
}

TEST(AfterARestart, StepsThatAHaloNamesGoOn) {
  Scenario scenario = busy_halos(1'000);
  scenario.prologue = {{Verb::allreduce, kMilli}};
  const std::size_t calm = FaultedJob(scenario).saved({.step_at = "exchange"}).size();
  EXPECT_GE(calm, 999U);
  for (const std::uint32_t point : {0, 3, 11}) {
    const FaultedJob job(scenario, {{NodeId{0}, {6 * kSecond}, point}, {NodeId{1}, {8 * kSecond}}});
    EXPECT_EQ(job.saved({.step_at = "exchange"}).size(), calm);
  }
}

TEST(AfterARestart, ALongMarkedStepThatWasOpenIsSaved) {
  Scenario scenario{.step = {{Verb::allreduce, 500 * kMicro}}, .steps = 60'000, .jitter = 0};
  for (std::uint32_t step = 1; step <= 3; ++step)
    scenario.marks.emplace((step - 1) * 20'000, mpi_sim::Mark{step});
  const FaultedJob job(scenario, {{NodeId{1}, {19 * kSecond}}, {NodeId{0}, {29 * kSecond}}});
  const std::map<Generation, Record> steps = job.saved();
  EXPECT_EQ(steps.size(), 3U);
  for (const auto& [number, step] : steps)
    EXPECT_NEAR(step.duration_ns, 10 * kSecond, 200 * kMilli);
}

TEST(AfterARestart, NoStepThatOnlySendsMessagesIsLost) {
  Scenario scenario{.step = {{Verb::sendrecv, 10 * kMilli}}, .steps = 400};
  mark_every_step(scenario);
  scenario.delays = {{185, 1, DelayKind::extra_work, 30 * kMilli}};
  for (std::uint32_t point = 0; point < 60 && !HasFailure(); ++point) {
    SCOPED_TRACE(point);
    const FaultedJob job(scenario, {{NodeId{point % 5 == 0 ? 1U : 0U}, {2 * kSecond}, point},
                                    {NodeId{0}, {3 * kSecond}}});
    const std::map<Generation, Record> steps = job.saved();
    ASSERT_EQ(steps.size(), 400U);
    EXPECT_EQ(job.open({"lastin_step"}).progress().dropped, 0U);
    EXPECT_EQ(steps.at(Generation{186}).cause.value().node, NodeId{1});
  }
}

TEST(InAnOutage, CommunicatorsAreNamedByWhenTheirRanksNamedThem) {
  for (const FaultKind kind : {FaultKind::pause, FaultKind::cut}) {
    for (const NodeId agent : {NodeId{0}, NodeId{2}}) {
      Scenario scenario{.ranks = 4,
                        .ranks_per_host = 2,
                        .splits = {{2, false, "column"}},
                        .prologue = {{Verb::split, 2 * kSecond, 1}},
                        .step = {{Verb::allreduce, 50 * kMilli, 1}},
                        .steps = 200};
      take_away(scenario, kind, agent, kSecond, 9 * kSecond);
      const FaultedJob job(scenario);
      for (const char* name : {"column.rank0", "column.rank2"})
        EXPECT_EQ(job.saved({name}).size(), 200U);
    }
  }
}

// A model of three ranks, and one of two whose calls come from other code.
Scenario two_models(Nanos work_ns, std::uint32_t steps) {
  Scenario scenario{.ranks = 5,
                    .splits = {{2}},
                    .prologue = {{Verb::split, kMilli, 1}},
                    .step = {{Verb::allreduce, work_ns, 1}},
                    .steps = steps};
  scenario.programs = 2;
  return scenario;
}

TEST(InAnOutage, TheLargerModelGivesTheGuessedSteps) {
  Scenario scenario = two_models(100 * kMilli, 160);
  take_away(scenario, FaultKind::pause, NodeId{2}, 2 * kSecond, 8 * kSecond);
  EXPECT_EQ(FaultedJob(scenario).open().log.info.members.size(), 3U);
}

TEST(InAnOutage, TheLargerModelGivesTheMarkedSteps) {
  Scenario scenario = two_models(500 * kMilli, 200);
  scenario.prologue.push_back({Verb::allreduce, 2 * kSecond});
  mark_every_step(scenario);
  take_away(scenario, FaultKind::cut, NodeId{1}, kSecond, 70 * kSecond);
  EXPECT_EQ(FaultedJob(scenario).open().log.info.members.size(), 3U);
}

// Their steps take 40 ms, and the world meets after each fifth.
Scenario two_coupled_models() {
  Scenario scenario = two_models(40 * kMilli, 0);
  scenario.step.push_back({Verb::allreduce, 100 * kMicro});
  for (int coupling = 0; coupling < 60; ++coupling)
    scenario.order.insert(scenario.order.end(), {0, 0, 0, 0, 0, 1});
  scenario.jitter = 0.01;
  return scenario;
}

// So it is after each restart too, since baselines are learnt anew.
TEST(TheFirstCouplings, NameAnotherComponentsLateRank) {
  for (const std::uint32_t coupling : {0, 1, 2}) {
    Scenario scenario = two_coupled_models();
    scenario.step.resize(3, scenario.step[0]);
    // Until then the late op has no baseline either.
    scenario.order.insert(scenario.order.begin(), 30, 2);
    scenario.delays = {{1 + 30 + 6 * coupling + 2, 4, DelayKind::extra_work, 80 * kMilli}};
    const Record step =
        FaultedJob(scenario).saved({"world.split0.rank0"}).at(Generation{30 + 5 * (coupling + 1)});
    ASSERT_TRUE(step.cause) << coupling;
    EXPECT_TRUE(step.cause.value().charged_to_node());
    EXPECT_EQ(step.cause.value().node, NodeId{4});
    EXPECT_NEAR(step.cause.value().excess_ns(), 80 * kMilli, 5 * kMilli);
  }
}

TEST(InAnOutage, ARankThatSleepsAsItWaitsIsNotBlamed) {
  Scenario scenario = busy_halos(1'000);
  scenario.step.back().verb = Verb::allreduce;
  // So that each walk begins on the rank that waited.
  for (std::uint32_t step = 1; step <= scenario.steps; ++step)
    scenario.uneven_ns[{100 * step - 1, 0}] = 100 * kMicro;
  scenario.sleeps_in_waits = true;
  for (std::uint32_t step = 20; step < scenario.steps; step += 20)
    scenario.delays.push_back({100 * step, 1, DelayKind::extra_work, 100 * kMilli});
  take_away(scenario, FaultKind::cut, NodeId{1}, 3 * kSecond, 13 * kSecond);
  std::size_t named = 0;
  for (const auto& [number, record] : FaultedJob(scenario).saved({"world"})) {
    if (!record.cause || !record.cause->charged_to_node() ||
        record.cause->excess_ns() < 50 * kMilli)
      continue;
    EXPECT_EQ(record.cause->node, NodeId{1}) << raw(number);
    ++named;
  }
  EXPECT_EQ(named, scenario.delays.size());
}

TEST(InAnOutage, RanksThatSleptMeanwhileWereNotStoppedWithTheirAgent) {
  Scenario scenario{
      .ranks = 4, .ranks_per_host = 4, .step = {{Verb::allreduce, 10 * kMilli}}, .steps = 600};
  scenario.sleeps_in_waits = true;
  scenario.delays = {{330, 2, DelayKind::stopped_at_work, 2 * kSecond}};
  take_away(scenario, FaultKind::pause, NodeId{0}, 3 * kSecond, 6 * kSecond);
  const Cause cause = FaultedJob(scenario).saved({"world"}).at(Generation{330}).cause.value();
  EXPECT_EQ(cause.scope, CauseScope::node);
  EXPECT_EQ(cause.node, NodeId{2});
}

TEST(InAnOutage, AStepWhoseEntriesAreOverwrittenGetsNoLaterStepsPath) {
  Scenario scenario = busy_halos(1'200);
  mark_every_step(scenario);
  scenario.delays = {{100 * 350, 1, DelayKind::extra_work, 100 * kMilli}};
  take_away(scenario, FaultKind::pause, NodeId{1}, 3 * kSecond, 9 * kSecond);
  const FaultedJob job(scenario);
  for (const auto& [number, step] : job.saved()) {
    for (const Chain& chain : step.chains) {
      for (const Link& link : chain.links)
        ASSERT_LT(link.duration_ns, step.duration_ns + 50 * kMilli) << raw(number);
    }
  }
  for (const auto& [subject, lost_ns] : less_evidence::top_charges(job.open(), {}))
    EXPECT_LT(lost_ns, 200 * kMilli) << subject;
}

TEST(InAnOutage, ADelayGivesNoOtherRankAStandingExcess) {
  Scenario scenario{.step = {{Verb::allreduce, 20 * kMilli}}, .steps = 1'000, .jitter = 0.001};
  scenario.delays = {{400, 1, DelayKind::extra_work, 4 * kSecond}};
  take_away(scenario, FaultKind::pause, NodeId{1}, 2 * kSecond, 21 * kSecond);
  const FaultedJob job(scenario);
  less_evidence::Charges charges = less_evidence::top_charges(job.open(), {});
  EXPECT_NEAR(charges["lost_ns of node 1"], 4 * kSecond, 50 * kMilli);
  EXPECT_LT(charges["lost_ns of node 0"], 20 * kMilli);
}

TEST(InAnOutage, TimeOffTheCpuIsCounted) {
  Scenario scenario{.step = {{Verb::allreduce, kMilli}}, .steps = 8'000};
  for (std::uint32_t step = 0; step < scenario.steps; ++step)
    scenario.delays.push_back({step, 1, DelayKind::stopped_at_work, 900 * kMicro});
  take_away(scenario, FaultKind::pause, NodeId{1}, kSecond, 14 * kSecond);
  const FaultedJob job(scenario);
  for (const Json& row : profile(job.open({"world"}), By::node, {}).items) {
    EXPECT_NEAR(row["off_cpu_ns"].get<Nanos>(), row["node"] == 1 ? 7'200 * kMilli : 0,
                100 * kMilli);
  }
}

TEST(LostHost, HasNoWorkAfterItsLastTotals) {
  Scenario scenario = two_models(50 * kMilli, 300);
  scenario.ranks_per_host = 3;
  scenario.conditions.faults = {{FaultKind::vanish, NodeId{3}, {}, {4'500 * kMilli}}};
  const FaultedJob job(scenario);
  const std::vector<Json> rows = profile_by_component(job.open(), {}).items;
  ASSERT_EQ(rows.size(), 2U);
  for (const Json& row : rows) {
    EXPECT_NEAR(row["work_ns"].get<Nanos>(), row["ranks"] == "3-4" ? 4 * kSecond : 15 * kSecond,
                kSecond);
    EXPECT_TRUE(row["gain_ns"].is_null());
  }
}

TEST(RebuiltProgram, HasOneRowForEachOpOfItsExperiment) {
  Scenario scenario{.step = {{Verb::allreduce, 50 * kMilli}, {Verb::allreduce, 10 * kMilli}},
                    .steps = 100};
  MemoryStore first = MemoryStore::of(scenario);
  scenario.first_line = 9;
  MemoryStore second = MemoryStore::of(scenario);
  first.rename("leg-1", RunId{1});
  second.rename("leg-2", RunId{2});
  const auto reader = first.reader(&second);
  const auto open = [&](const std::string& run) { return open_job_barrier(*reader, run, "step"); };
  const auto by_op = [](const Source& job, Range range) { return profile_by_op(job, range); };
  const std::vector<Json> rows =
      experiment_profile(open_experiment(*reader, "leg-*", open).value(), {}, by_op).items;
  EXPECT_NEAR(rows.at(0)["share"], 5.0 / 6, 0.03);
  EXPECT_EQ(rows.at(0)["source"], "model.f90:9");
  EXPECT_NEAR(rows.at(1)["share"], 1.0 / 6, 0.03);
}

}  // namespace
}  // namespace lastin::query
