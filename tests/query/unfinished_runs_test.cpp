// The steps of runs that are live, that broke off, or that ended in mid-step.
#include <gmock/gmock.h>

#include "less_evidence/answers.h"
#include "less_evidence/memory_store.h"
#include "query/commands/compare/compare.h"
#include "query/commands/experiment/experiment_why.h"
#include "query/commands/profile/job_profile.h"
#include "query/commands/profile/profile.h"
#include "query/steps/step_source.h"

namespace lastin::query {
namespace {

using less_evidence::kKilled;
using less_evidence::MemoryStore;
using less_evidence::shown_by;
using mpi_sim::Verb;
using sim::SimTime;
using testing::HasSubstr;

constexpr Nanos kTurnNs = 100 * kMilli;

// Each step makes three calls, after equal work. Step n is marked as n times `stride`, if at all.
mpi_sim::Scenario plain_model(Verb verb, std::uint32_t steps, std::uint64_t stride = 0,
                              std::optional<std::uint32_t> marker = {}) {
  mpi_sim::Scenario scenario{.ranks = 4, .ranks_per_host = 2, .steps = steps, .jitter = 0.001};
  for (const char* name : {"east", "north", "up"})
    scenario.step.push_back({verb, kTurnNs / 3, 0, 1, name});
  for (std::uint32_t step = 1; stride > 0 && step <= steps; ++step)
    scenario.marks.emplace(3 * (step - 1), mpi_sim::Mark{step * stride, false, marker});
  return scenario;
}

Source steps_in(Reader& reader, const std::string& step_at = "") {
  return less_evidence::Question{.step_at = step_at}.open(reader);
}

std::size_t count_doubted(const less_evidence::Shown& shown) {
  return std::ranges::count_if(shown, [](const auto& one) {
    return one.second && one.second->call.source().find("lastin recover") != std::string::npos;
  });
}

TEST(KilledRun, ShowsItsFirstMarkedStepsWithADoubt) {
  const MemoryStore whole = MemoryStore::of(plain_model(Verb::allreduce, 30, 1));
  const MemoryStore killed = whole.until(SimTime{900 * kMilli}, kKilled);
  const less_evidence::Shown shown = shown_by(steps_in(*killed.reader()));
  EXPECT_GE(shown.size(), 3U);
  EXPECT_EQ(count_doubted(shown), shown.size());
  const MemoryStore undelivered = whole.until(SimTime{900 * kMilli}, kJobEnded);
  EXPECT_THROW(steps_in(*undelivered.reader()), NotFound);
}

TEST(KilledRun, ShowsTheMarksOfHalfItsRanksWithADoubt) {
  mpi_sim::Scenario scenario = plain_model(Verb::allreduce, 100, 1);
  scenario.programs = 2;
  scenario.splits = {{2}};
  scenario.prologue = {{Verb::split, kMicro, 1}};
  for (mpi_sim::Statement& statement : scenario.step) statement.communicator = 1;
  const MemoryStore killed = MemoryStore::of(scenario).until(SimTime{5 * kSecond}, kKilled);
  const less_evidence::Shown shown = shown_by(steps_in(*killed.reader()));
  EXPECT_GE(shown.size(), 40U);
  EXPECT_EQ(count_doubted(shown), shown.size());
}

TEST(KilledRun, DoubtsJustTheStepsFromWhereItsLoopMoved) {
  mpi_sim::Scenario scenario{
      .splits = {{}},
      .prologue = {{Verb::split, kMicro, 1}},
      .step = {{Verb::allreduce, kTurnNs, 0, 1, less_evidence::kSharedFunction},
               {Verb::allreduce, kTurnNs, 1, 1, less_evidence::kSharedFunction}},
      .jitter = 0.001};
  scenario.order.assign(100, 0);
  scenario.order.resize(200, 1);
  const MemoryStore killed = MemoryStore::of(scenario).until(SimTime{15 * kSecond}, kKilled);
  const less_evidence::Shown shown = shown_by(steps_in(*killed.reader()));
  EXPECT_NEAR(shown.size(), 148, 4);
  EXPECT_NEAR(shown.size() - count_doubted(shown), 99, 1);
}

TEST(KilledRun, ShowsTheStepsOfAHaloThatNoCollectiveFollowsWithADoubt) {
  mpi_sim::Scenario scenario = plain_model(Verb::sendrecv, 100);
  scenario.prologue = {{Verb::allreduce, kMilli}};
  const MemoryStore killed = MemoryStore::of(scenario).until(SimTime{5 * kSecond}, kKilled);
  const auto reader = killed.reader();
  const Source steps = steps_in(*reader, "north");
  const less_evidence::Shown shown = shown_by(steps);
  EXPECT_GE(shown.size(), 35U);
  EXPECT_EQ(count_doubted(shown), shown.size());
  EXPECT_EQ(why(steps, Generation{90}).state, State::pending);
}

struct HangCase {
  Verb verb = Verb::allreduce;
  std::uint64_t stride = 0;
  std::optional<std::uint32_t> marker;
  std::string step_at;
};

class HungJob : public testing::TestWithParam<std::tuple<HangCase, std::uint32_t>> {};

// Rank 1 hangs before one of the calls of step 70, and the job is then ended.
TEST_P(HungJob, HasItsLastWholeStepAndEndsInTheNext) {
  const auto& [how, call] = GetParam();
  mpi_sim::Scenario scenario = plain_model(how.verb, 100, how.stride, how.marker);
  scenario.prologue = {{Verb::allreduce, kMilli}};
  std::multimap<std::uint32_t, mpi_sim::Mark> marks;
  for (const auto& [at, mark] : scenario.marks) marks.emplace(at + 1, mark);
  scenario.marks = marks;
  scenario.delays = {{1 + 3 * 69 + call, 1, mpi_sim::DelayKind::extra_work, 100 * kSecond}};
  scenario.sigterm = SimTime{12 * kSecond};
  const MemoryStore store = MemoryStore::of(scenario);
  const auto reader = store.reader();
  const Source steps = steps_in(*reader, how.step_at);
  const std::uint64_t stride = std::max<std::uint64_t>(how.stride, 1);
  const Generation last = shown_by(steps).rbegin()->first;
  if (how.step_at.empty() || how.verb == Verb::allreduce) {
    EXPECT_EQ(raw(last), 69 * stride);
  } else {
    // Rank 0's own calls go on for as long as the hang takes to reach it.
    const mpi_sim::Execution truth(scenario);
    EXPECT_LT(truth.visit(3 * raw(last), 0).left, *scenario.sigterm);
    EXPECT_GT(truth.visit(3 * raw(last) + 3, 0).left, *scenario.sigterm);
  }
  const Answer whole = why(steps, last);
  ASSERT_EQ(whole.state, State::saved);
  EXPECT_NEAR(whole.record.duration_ns, kTurnNs, kMilli);
  const Answer hung = why(steps, last + stride);
  EXPECT_EQ(hung.state, State::pending);
  EXPECT_THAT(hung.reason.text, HasSubstr("the run ended in it"));
  EXPECT_THAT(why(steps, last + stride + 1).reason.text, HasSubstr("the run ended before it"));

  const std::vector<Json> phases = job_profile(steps).items;
  EXPECT_FALSE(phases.at(3)["complete"]);
  EXPECT_TRUE(phases.at(3)["duration_ns"].is_null());
}

INSTANTIATE_TEST_SUITE_P(
    Steps, HungJob,
    testing::Combine(testing::Values(HangCase{}, HangCase{.step_at = "east"}, HangCase{.stride = 1},
                                     HangCase{.stride = 10}, HangCase{.stride = 1, .marker = 2},
                                     HangCase{Verb::sendrecv, 1},
                                     HangCase{Verb::sendrecv, 0, {}, "up"}),
                     testing::Values(0U, 1U, 2U)));

TEST(MarkedSteps, OfAFailedJobAreKeptThoughOneRankMarksSeldom) {
  for (const Verb verb : {Verb::allreduce, Verb::sendrecv}) {
    for (const std::set<std::uint64_t>& seldom :
         {std::set<std::uint64_t>{1}, {1, 2, 3}, {1, 8, 10, 11}}) {
      mpi_sim::Scenario scenario = plain_model(verb, 20);
      for (std::uint32_t step = 1; step <= 20; ++step) {
        for (std::uint32_t rank = 0; rank < (seldom.contains(step) ? 4 : 3); ++rank)
          scenario.marks.emplace(3 * (step - 1), mpi_sim::Mark{step, false, rank});
      }
      scenario.sigterm = SimTime{14 * kTurnNs + kTurnNs / 2};
      const MemoryStore store = MemoryStore::of(scenario);
      EXPECT_EQ(shown_by(steps_in(*store.reader())).size(), 14U) << seldom.size();
    }
  }
}

TEST(MarkedSteps, EndWithTheLastOneIfTheRanksWaitInFinalize) {
  mpi_sim::Scenario scenario = plain_model(Verb::allreduce, 20, 1);
  scenario.sigterm = SimTime{3 * kSecond};
  const auto wait_in_finalize = [](std::uint32_t /*rank*/, timeline::Segment& segment) {
    if (segment.ending != timeline::Ending::finalized) return;
    segment.ending = timeline::Ending::running;
    segment.lifetime.finalize_ticks = segment.step_marks.at(19).ticks;
  };
  const MemoryStore store = MemoryStore::of(scenario, {.on_written = wait_in_finalize});
  EXPECT_EQ(shown_by(steps_in(*store.reader())).size(), 20U);
}

TEST(MarkedSteps, AwaitARankThatIsLateInTheFirstOnes) {
  for (const std::uint32_t late : {1U, 2U}) {
    mpi_sim::Scenario scenario = plain_model(Verb::sendrecv, 20, 1);
    scenario.ranks_per_host = 1;
    scenario.step.resize(1);
    scenario.marks.clear();
    for (std::uint32_t step = 1; step <= 20; ++step)
      scenario.marks.emplace(step - 1, mpi_sim::Mark{step});
    scenario.delays = {{late - 1, 2, mpi_sim::DelayKind::extra_work, 2 * kSecond}};
    const MemoryStore store = MemoryStore::of(scenario);
    const auto reader = store.reader();
    EXPECT_GT(why(steps_in(*reader), Generation{late}).record.duration_ns, 2 * kSecond) << late;
  }
}

TEST(MarkedSteps, ThatAnAgentPassedOverAtTheEndAreNotPending) {
  // The last one is so long that its mark lies before the agent's checkpoint.
  mpi_sim::Scenario scenario{
      .ranks_per_host = 2, .step = {{Verb::allreduce, 100 * kMicro}}, .steps = 150'000};
  for (std::uint32_t step = 1; step <= 30; ++step)
    scenario.marks.emplace(100 * step, mpi_sim::Mark{step});
  const MemoryStore store = MemoryStore::of(scenario, {.kills = {{{}, SimTime{14 * kSecond}}}});
  const auto reader = store.reader();
  EXPECT_NE(why(steps_in(*reader), Generation{30}).state, State::pending);
}

TEST(StepsOfAHalo, AreDroppedWhereTheirGenerationsAre) {
  mpi_sim::Scenario scenario = plain_model(Verb::sendrecv, 100);
  scenario.step.back().verb = Verb::allreduce;
  MemoryStore store = MemoryStore::of(scenario);
  store.drop_between(SimTime{4 * kSecond}, SimTime{6 * kSecond});
  const auto reader = store.reader();
  const Source steps = steps_in(*reader, "north");
  for (const std::uint64_t step : {30, 50, 70})
    EXPECT_EQ(why(steps, Generation{step}).state, step == 50 ? State::dropped : State::saved);
}

TEST(StepsOfAHalo, CanBeRankedInARunThatMarksOthers) {
  const MemoryStore store = MemoryStore::of(plain_model(Verb::sendrecv, 50, 1));
  const auto reader = store.reader();
  const Source steps = steps_in(*reader, "north");
  EXPECT_EQ(stretches_of(steps, {Generation{10}, Generation{20}}).size(), 1U);
}

TEST(JobWithDroppedLastSteps, HasNoTimeThatIsKnownToFollowThem) {
  MemoryStore store = MemoryStore::of(plain_model(Verb::allreduce, 100, 1));
  store.drop_between(SimTime{5 * kSecond}, SimTime::never());
  const auto reader = store.reader();
  const std::vector<Json> phases = job_profile(steps_in(*reader)).items;
  EXPECT_FALSE(phases.at(1)["duration_ns"].is_null());
  EXPECT_TRUE(phases.at(3)["duration_ns"].is_null());
}

TEST(SilentRun, EndsTheWaitForItsSteps) {
  const MemoryStore whole = MemoryStore::of(plain_model(Verb::allreduce, 100));
  MemoryStore in_loop = whole.until(SimTime{9 * kSecond});
  MemoryStore in_set_up = whole.until(SimTime{2 * kSecond});
  const auto reader = in_loop.reader();
  const auto early_reader = in_set_up.reader();
  const Source steps = steps_in(*reader);
  for (const Nanos silent_ns : {5 * kSecond, 10 * kSecond, 16 * kSecond}) {
    in_loop.silent_ns = in_set_up.silent_ns = silent_ns;
    EXPECT_EQ(steps.wait_for(Generation{99}, 0).over, silent_ns == 16 * kSecond);
    EXPECT_THAT([&] { steps_in(*early_reader); },
                testing::Throws<NoStepsYet>(
                    testing::Field(&NoStepsYet::has_stayed_silent, silent_ns == 16 * kSecond)));
  }
}

TEST(StepsAfterAnUndeliveredOne, ArePendingHoweverManyAreSaved) {
  mpi_sim::Scenario scenario{.splits = {{}},
                             .prologue = {{Verb::split, kMicro, 1}},
                             .step = {{Verb::allreduce, kTurnNs, 1}, {Verb::allreduce, kTurnNs}}};
  scenario.order.assign(100, 0);
  scenario.order.resize(400, 1);
  for (std::uint32_t step = 1; step <= 400; ++step)
    scenario.marks.emplace(step, mpi_sim::Mark{step});
  MemoryStore store = MemoryStore::of(scenario);
  for (MemoryStore::TimedLog& log : store.logs) {
    if (log.log.info.name.starts_with("world.")) log.keep_until(SimTime{5 * kSecond});
  }
  const auto reader = store.reader();
  const Source steps = steps_in(*reader);
  EXPECT_EQ(why(steps, Generation{40}).state, State::saved);
  EXPECT_EQ(why(steps, Generation{80}).state, State::pending);
}

TEST(Outage, GivesTheSameStepsOfACoupledJobOrNone) {
  mpi_sim::Scenario scenario{.ranks = 5,
                             .splits = {{2}},
                             .prologue = {{Verb::split, kMicro, 1}},
                             .step = {{Verb::allreduce, kTurnNs, 1, 1, "global_sum"}},
                             .steps = 60,
                             .programs = 2};
  MemoryStore store = MemoryStore::of(scenario);
  for (const less_evidence::Question& question :
       std::vector<less_evidence::Question>{{.step_at = "global_sum"}, {.component = "ranks3-4"}}) {
    store.down = {};
    const less_evidence::Shown calm = shown_by(question.open(*store.reader()));
    for (std::uint8_t pair = 0; pair < 25; ++pair) {
      store.down = {Slot(pair / 5), Slot(pair % 5)};
      try {
        EXPECT_TRUE(shown_by(question.open(*store.reader())) == calm) << int{pair};
      } catch (const Unsure&) {
        EXPECT_EQ(store.down.size(), 2U);
      }
    }
  }

  store.down = {};
  for (MemoryStore::TimedLog& log : store.logs) {
    if (log.log.info.members.size() == 3) log.keep_until({});
  }
  EXPECT_THROW(steps_in(*store.reader(), "global_sum"), Unsure);
}

TEST(Outage, LeavesALiveRunItsStepsWithADoubt) {
  MemoryStore live = MemoryStore::of(plain_model(Verb::allreduce, 100)).until(SimTime{9 * kSecond});
  const auto reader = live.reader();
  const Source steps = steps_in(*reader);
  const Generation end = steps.progress().end;
  live.down = {Slot{0}, Slot{1}, Slot{2}, Slot{3}, Slot{4}};
  while (steps.wait_for(end, kSecond).doubt.empty()) continue;
  EXPECT_EQ(steps.progress().end, end);
  live.down = {};
  while (!steps.wait_for(end, kSecond).doubt.empty()) continue;
  EXPECT_EQ(why(steps, Generation{50}).state, State::saved);
}

TEST(LaterLoop, CountsItsStepsAmongDroppedGenerations) {
  mpi_sim::Scenario scenario{.step = {{Verb::allreduce, kTurnNs / 2, 0, 1, "spin_up"},
                                      {Verb::allreduce, kTurnNs, 0, 1, "cfl"}},
                             .jitter = 0.001};
  scenario.order.assign(200, 0);
  scenario.order.resize(500, 1);
  scenario.delays = {{200 + 249, 1, mpi_sim::DelayKind::extra_work, kSecond}};
  const MemoryStore whole = MemoryStore::of(scenario);
  for (const Nanos from_ns : {8'500 * kMilli, 10'100 * kMilli, 10'500 * kMilli}) {
    MemoryStore store = whole;
    store.drop_between(SimTime{from_ns}, SimTime{14 * kSecond});
    const auto reader = store.reader();
    const Record slow = why(open_main_barrier(*reader, "", ""), Generation{250}).record;
    EXPECT_GT(slow.duration_ns, kSecond) << from_ns;
  }
}

TEST(RanksOfARunWithMostStepsDropped, KeepTheirShares) {
  mpi_sim::Scenario scenario{.step = {{Verb::allreduce, kTurnNs}}, .steps = 60, .jitter = 0.001};
  scenario.step.resize(40, {Verb::allreduce, kTurnNs / 10});
  for (std::uint32_t step = 0; step < scenario.steps; ++step) {
    scenario.marks.emplace(40 * step, mpi_sim::Mark{step + 1});
    if (step % 5 == 4)
      scenario.delays.push_back({40 * step + 30, 1, mpi_sim::DelayKind::extra_work, kTurnNs});
  }
  MemoryStore store = MemoryStore::of(scenario);
  const auto share = [&] {
    const auto reader = store.reader();
    const Source steps = steps_in(*reader);
    return top({&steps, 1}, {.by = By::node}).items.at(0)["share"].get<double>();
  };
  const double calm = share();
  for (Nanos from_ns = 5 * kSecond; from_ns < 30 * kSecond; from_ns += 600 * kMilli)
    store.drop_between(SimTime{from_ns}, SimTime{from_ns + 200 * kMilli});
  EXPECT_LT(share(), 1.5 * calm);
}

TEST(Comparison, EndsWithTheDoubtOfItsRows) {
  MemoryStore store = MemoryStore::of(plain_model(Verb::allreduce, 100));
  const auto reader = store.reader();
  const std::vector world{open_barrier(*reader, "model", "world")};
  // A range that is saved has no doubt of its own, but more totals may be.
  const Range early{Generation{1}, Generation{50}};
  for (MemoryStore::TimedLog& log : store.logs) {
    if (!log.log.holds_totals()) continue;
    store.down = {log.log.replicas[0]};
    log.behind = log.log.replicas[1];
  }
  const Listing<Json> rows = compare_all(world, world, 1, {early, early});
  EXPECT_FALSE(rows.items.at(0)["doubt"].is_null());
  EXPECT_NE(rows.doubt, "");
}

Json step_of_chain(std::uint64_t stride, const std::optional<std::string>& note, bool whole,
                   std::uint64_t step = 110) {
  MemoryStore first = MemoryStore::of(plain_model(Verb::allreduce, 120, stride));
  mpi_sim::Scenario restart = plain_model(Verb::allreduce, 120, stride);
  for (auto& [call, mark] : restart.marks) mark.step += 120;
  MemoryStore second = MemoryStore::of(restart);
  if (!whole) first = first.until(SimTime{9 * kSecond}, note);
  first.rename("leg-1", RunId{1});
  second.rename("leg-2", RunId{2});
  const auto reader = first.reader(&second);
  const auto open = [&](const std::string& run) { return open_job_barrier(*reader, run, "step"); };
  const Experiment chain = open_experiment(*reader, "leg-*", open).value();
  return Json::parse(experiment_why_json(experiment_step(chain, Generation{step})));
}

TEST(ChainOfJobs, TakesNoJobForWholeThatIsNotClosed) {
  for (const auto& note :
       std::vector<std::optional<std::string>>{kJobEnded, kKilled, std::nullopt}) {
    EXPECT_THAT(step_of_chain(0, note, false).value("number_doubt", ""), HasSubstr("leg-1"));
    const Json marked = step_of_chain(1, note, false);
    EXPECT_EQ(marked["state"], "pending");
    EXPECT_EQ(marked["selector"], "leg-1");
  }
  EXPECT_FALSE(step_of_chain(0, kJobEnded, true).contains("number_doubt"));
}

TEST(ChainOfJobs, DoubtsTheUnmarkedStepsOfALaterJobWhichMayBeRepeats) {
  EXPECT_THAT(step_of_chain(0, kJobEnded, true, 130).value("number_doubt", ""),
              HasSubstr("a restart ran again"));
  EXPECT_FALSE(step_of_chain(1, kJobEnded, true, 130).contains("number_doubt"));
}

}  // namespace
}  // namespace lastin::query
