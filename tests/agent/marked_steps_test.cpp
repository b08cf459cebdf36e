// Marked steps are right whichever ranks mark them, on any hosts, and with any communicators.
#include <gtest/gtest.h>

#include "mpi_sim/job.h"
#include "mpi_sim/kept_run.h"
#include "record/batch.h"
#include "steps/step_cutter.h"

namespace lastin::mpi_sim {
namespace {

class MarkedSteps : public testing::TestWithParam<std::uint32_t> {
 protected:
  static constexpr std::uint32_t kSteps = 120;
  static constexpr Nanos kWorkNs = 3 * kMilli;
  static constexpr Nanos kLateNs = 50 * kMilli;

  MarkedSteps() {
    scenario.ranks = 8;
    scenario.ranks_per_host = GetParam();
  }

  // `sites_of` gives the indices in `scenario.step` that a step runs.
  void loop(const std::function<std::vector<std::uint32_t>(std::uint32_t)>& sites_of) {
    for (std::uint32_t step = 1; step <= kSteps; ++step) {
      first_calls[step] =
          static_cast<std::uint32_t>(scenario.prologue.size() + scenario.order.size());
      std::ranges::copy(sites_of(step), std::back_inserter(scenario.order));
    }
  }
  void loop(const std::vector<std::uint32_t>& sites) {
    loop([&](std::uint32_t /*step*/) { return sites; });
  }
  void loop_of_halos(std::size_t inner_halos = 0) {
    scenario.step = {
        {Verb::sendrecv, kWorkNs}, {Verb::allreduce, kMicro}, {Verb::sendrecv, 20 * kMicro}};
    loop([&](std::uint32_t step) {
      std::vector sites(1 + inner_halos, 2U);
      sites.at(0) = 0;
      if (step % 40 == 0) sites.push_back(1);
      return sites;
    });
  }
  KeptSteps told_by_halo() {
    KeptRun kept;
    run_into(kept, scenario);
    return kept.steps(chosen_rules(*kept.saved(), {"MPI_Sendrecv"}).at(0));
  }
  void mark(Mark how = {}) {
    for (const auto& [step, call] : first_calls)
      scenario.marks.emplace(call, Mark{how.step + step, how.after_work, how.only_rank});
  }
  void delay(std::uint32_t step, std::uint32_t rank, std::uint32_t call = 0) {
    scenario.delays.push_back({first_calls[step] + call, rank, DelayKind::extra_work, kLateNs});
  }
  void split_in_two() {
    scenario.splits = {{.parts = 2}};
    scenario.prologue = {{Verb::split, kMicro, 1}};
  }
  // `late` has the rank of each step that was, which count from 1.
  static void expect_steps(const KeptSteps& kept,
                           const std::map<std::uint32_t, std::uint32_t>& late,
                           std::uint64_t first = 1) {
    EXPECT_TRUE(kept.dropped.empty());
    ASSERT_EQ(kept.steps.size(), kSteps);
    for (std::uint32_t n = 1; const Record& step : kept.steps) {
      SCOPED_TRACE(n);
      ASSERT_EQ(raw(step.generation), first + n - 1);
      const auto rank = late.find(n++);
      const Nanos charged_ns = step.cause ? step.cause->excess_ns() : 0;
      if (rank == late.end()) {
        EXPECT_LT(step.duration_ns, kLateNs / 4);
        EXPECT_LT(charged_ns, kWorkNs / 3);
        continue;
      }
      ASSERT_NEAR(charged_ns, kLateNs, kLateNs / 10.0);
      EXPECT_TRUE(step.cause.value().charged_to_node());
      EXPECT_EQ(raw(step.cause.value().node), rank->second);
    }
  }

  Scenario scenario;
  std::map<std::uint32_t, std::uint32_t> first_calls;
};

TEST_P(MarkedSteps, NeedNoCollective) {
  scenario.step = {{Verb::sendrecv, kWorkNs}};
  loop(std::vector{0U});
  mark();
  delay(30, 5);
  delay(31, 2);
  delay(kSteps, 7);
  expect_steps(steps_of(scenario), {{30, 5}, {kSteps, 7}});
}

TEST_P(MarkedSteps, MayBeginWithTheirHalo) {
  scenario.step = {{Verb::sendrecv, kWorkNs}};
  loop(std::vector{0U});
  mark({.after_work = true});
  delay(70, 3, 1);
  expect_steps(steps_of(scenario), {{70, 3}});
}

TEST_P(MarkedSteps, MayHaveACollectiveOnlyNowAndThen) {
  scenario.step = {{Verb::sendrecv, kWorkNs}, {Verb::allreduce, kMicro}};
  loop([](std::uint32_t step) { return step % 20 == 0 ? std::vector{0U, 1U} : std::vector{0U}; });
  mark();
  delay(45, 1);
  delay(60, 6);
  expect_steps(steps_of(scenario), {{45, 1}, {60, 6}});
}

TEST_P(MarkedSteps, TheLastGoesOnAfterItsGenerations) {
  scenario.splits.emplace_back();
  scenario.prologue = {{Verb::split, kMicro, 1}};
  for (const Statement& tail :
       {Statement{Verb::sendrecv, kWorkNs}, {Verb::allreduce, kWorkNs, 1}}) {
    for (const std::uint32_t calls_after_loop : {0, 1, 5}) {
      SCOPED_TRACE(testing::Message() << int{raw(tail.verb)} << " " << calls_after_loop);
      scenario.step = {{Verb::allreduce, 2 * kWorkNs}, tail, {Verb::allreduce, kLateNs}};
      scenario.order.clear();
      scenario.marks.clear();
      loop({0, 1, 1});
      mark();
      scenario.order.resize(scenario.order.size() + calls_after_loop, 2);
      const KeptSteps kept = steps_of(scenario);
      ASSERT_EQ(kept.steps.size(), kSteps);
      EXPECT_NEAR(kept.steps.back().duration_ns, kept.steps[kSteps - 2].duration_ns, kWorkNs / 4.0);
    }
  }
}

TEST_P(MarkedSteps, MoveBetweenAnyNumberOfCommunicatorsAndBack) {
  constexpr std::uint32_t kCommunicators = 12;
  for (std::uint32_t index = 1; index <= kCommunicators; ++index) {
    scenario.splits.emplace_back();
    scenario.prologue.push_back({Verb::split, kMicro, index});
    scenario.step.push_back({Verb::allreduce, kMicro, index});
  }
  scenario.step.push_back({Verb::sendrecv, kWorkNs});
  loop([](std::uint32_t step) { return std::vector{kCommunicators, step / 5 % kCommunicators}; });
  mark();
  for (const std::uint32_t step : {70, 77, 84}) delay(step, step % 8);
  expect_steps(steps_of(scenario), {{70, 6}, {77, 5}, {84, 4}});
}

TEST_P(MarkedSteps, MayMakeACommunicatorInEach) {
  scenario.splits.emplace_back();
  scenario.step = {{Verb::split, kWorkNs, 1}, {Verb::allreduce, kMicro, 1}, {Verb::free, 0, 1}};
  loop({0, 1, 2});
  mark();
  delay(90, 4);
  expect_steps(steps_of(scenario), {{90, 4}});
}

TEST_P(MarkedSteps, OutlastEarlyChecksOnTheWorld) {
  split_in_two();
  scenario.step = {{Verb::allreduce, kWorkNs, 1}, {Verb::allreduce, kMicro}};
  loop([](std::uint32_t step) {
    return step <= 60 || step % 10 == 0 ? std::vector{0U, 1U} : std::vector{0U};
  });
  mark();
  delay(61, 6);
  delay(75, 1);
  expect_steps(steps_of(scenario), {{61, 6}, {75, 1}});
}

TEST_P(MarkedSteps, MayBeThoseOfAComponentWithoutRank0) {
  split_in_two();
  scenario.step = {{Verb::allreduce, kWorkNs, 1}};
  loop(std::vector{0U});
  mark({.only_rank = 5});
  delay(40, 1);
  delay(100, 5);
  expect_steps(steps_of(scenario), {{100, 5}});
}

TEST_P(MarkedSteps, EachComponentHasItsOwnCounter) {
  split_in_two();
  scenario.step = {{Verb::allreduce, kWorkNs, 1}};
  loop(std::vector{0U});
  for (std::uint32_t rank = 0; rank < scenario.ranks; ++rank)
    mark({.step = rank < 4 ? 0U : 50U, .only_rank = rank});
  delay(40, 1);
  delay(100, 6);
  KeptRun kept;
  run_into(kept, scenario);
  expect_steps(kept.steps(NodeSet::of_range(NodeId{0}, NodeId{3})), {{40, 1}});
  expect_steps(kept.steps(NodeSet::of_range(NodeId{4}, NodeId{7})), {{100, 6}}, 51);
}

TEST_P(MarkedSteps, ComponentsThatMeetInEachStepMayCountApart) {
  split_in_two();
  scenario.step = {{Verb::allreduce, kWorkNs, 1}, {Verb::allreduce, kMicro}};
  loop({0, 1});
  delay(40, 1);
  delay(100, 6);
  for (const std::uint32_t ahead : {1, 1'000}) {
    scenario.marks.clear();
    for (std::uint32_t rank = 0; rank < scenario.ranks; ++rank)
      mark({.step = rank < 4 ? 0U : ahead, .only_rank = rank});
    KeptRun kept;
    run_into(kept, scenario);
    for (const std::uint32_t lowest : {0, 4}) {
      expect_steps(kept.steps(NodeSet::of_range(NodeId{lowest}, NodeId{lowest + 3})),
                   {{40, 1}, {100, 6}}, lowest == 0 ? 1 : ahead + 1);
    }
  }
}

TEST_P(MarkedSteps, AWorldThatIsSplitOnlyForOutputCountsAsOne) {
  scenario.splits = {{.parts = 4}};
  scenario.prologue = {{Verb::split, kMicro, 1}};
  scenario.step = {{Verb::sendrecv, kWorkNs}, {Verb::allreduce, kMicro, 1}};
  loop([](std::uint32_t step) { return step % 50 == 0 ? std::vector{0U, 1U} : std::vector{0U}; });
  mark();
  delay(30, 4);
  delay(70, 0);
  expect_steps(steps_of(scenario), {{30, 4}, {70, 0}});
}

TEST_P(MarkedSteps, RowsThatHaveACollectiveEachCountAsOneIfHalosJoinThem) {
  scenario.splits = {{.parts = 4}};
  scenario.prologue = {{Verb::split, kMicro, 1}};
  scenario.step = {{Verb::sendrecv, kWorkNs}, {Verb::allreduce, kMicro, 1}};
  loop({0, 1});
  mark();
  delay(30, 4);
  delay(70, 1);
  expect_steps(steps_of(scenario), {{30, 4}, {70, 1}});
}

TEST_P(MarkedSteps, RanksMayTakeTurnsToMark) {
  const std::vector<std::uint32_t> wide{0, 1, 2};
  for (const std::uint32_t parts : {1, 2}) {
    for (const auto& sites : {wide, {0, 1}, {0}}) {
      // With slow steps, the first round outlasts the wait for the first reports.
      for (const Nanos work_ns : {kWorkNs, 500 * kMilli}) {
        SCOPED_TRACE(testing::Message() << parts << " " << sites.size() << " " << work_ns);
        scenario = {.ranks = 8,
                    .ranks_per_host = GetParam(),
                    .splits = {{.parts = parts}},
                    .prologue = {{Verb::split, kMicro, 1}},
                    .step = {{Verb::sendrecv, work_ns},
                             {Verb::allreduce, kMicro, 1},
                             {Verb::allreduce, kMicro}}};
        loop(sites);
        for (const auto& [step, call] : first_calls)
          scenario.marks.emplace(call, Mark{step, false, step % scenario.ranks});
        const KeptSteps kept = steps_of(scenario);
        ASSERT_EQ(kept.steps.size(), kSteps);
        for (const Record& step : kept.steps)
          ASSERT_NEAR(step.duration_ns, work_ns, 0.3 * work_ns) << raw(step.generation);
      }
    }
  }
}

TEST_P(MarkedSteps, APartOfTheWorldMayTakeOverTheCount) {
  split_in_two();
  scenario.step = {{Verb::allreduce, 10 * kMilli}};
  loop(std::vector{0U});
  for (const auto& [step, call] : first_calls)
    scenario.marks.emplace(call, Mark{step, false, step / 50 % 2 * 6});
  delay(70, 6);
  // Wherever the agents' bursts fall.
  for (Nanos start_ns = kMicro; start_ns < kBurstPeriodNs; start_ns += kBeatNs) {
    SCOPED_TRACE(start_ns);
    scenario.prologue.at(0).work_ns = start_ns;
    expect_steps(steps_of(scenario), {{70, 6}});
  }
}

TEST_P(MarkedSteps, AGridsRowsMayTakeLongTurnsToMark) {
  for (const std::vector<std::uint32_t>& sites : {std::vector{0U, 1U}, {0}}) {
    // With slow steps, a turn outlasts the wait for a rank that has ceased to mark.
    for (const Nanos work_ns : {10 * kMilli, 200 * kMilli}) {
      SCOPED_TRACE(testing::Message() << sites.size() << " " << work_ns);
      scenario = {.ranks = 8,
                  .ranks_per_host = GetParam(),
                  .splits = {{.parts = 4}},
                  .prologue = {{Verb::split, kMicro, 1}},
                  .step = {{Verb::sendrecv, work_ns}, {Verb::allreduce, kMicro, 1}}};
      loop(sites);
      constexpr std::array kMarkers{0U, 1U, 2U, 7U, 0U};
      for (const auto& [step, call] : first_calls)
        scenario.marks.emplace(call, Mark{step, false, kMarkers.at((step - 1) / 25)});
      delay(70, 2);
      const KeptSteps kept = steps_of(scenario);
      EXPECT_EQ(kept.steps.size(), kSteps);
      for (const Record& step : kept.steps) {
        const bool late = step.generation == Generation{70};
        EXPECT_NEAR(step.duration_ns, work_ns + (late ? kLateNs : 0), 0.15 * work_ns)
            << raw(step.generation);
        EXPECT_EQ(step.cause ? std::optional(step.cause->node) : std::nullopt,
                  late ? std::optional(NodeId{2}) : std::nullopt)
            << raw(step.generation);
      }
    }
  }
}

TEST_P(MarkedSteps, RowsThatMeetOnlyNowAndThenMayTakeTurnsToMark) {
  split_in_two();
  for (const Nanos work_ns : {10 * kMilli, 200 * kMilli}) {
    scenario.step = {{Verb::allreduce, work_ns, 1}, {Verb::allreduce, kMicro}};
    scenario.order.clear();
    scenario.marks.clear();
    loop([](std::uint32_t step) { return step % 10 == 0 ? std::vector{0U, 1U} : std::vector{0U}; });
    for (const auto& [step, call] : first_calls)
      scenario.marks.emplace(call, Mark{step, false, (step - 1) / 25 % 4 * 2});
    const KeptSteps kept = steps_of(scenario);
    EXPECT_EQ(kept.steps.size(), kSteps) << work_ns;
    for (const Record& step : kept.steps)
      EXPECT_NEAR(step.duration_ns, work_ns, 0.4 * work_ns) << raw(step.generation);
  }
}

TEST_P(MarkedSteps, AComponentThatGoesOnFromAnothersLastNumberKeepsItsOwnCount) {
  split_in_two();
  scenario.step = {{Verb::allreduce, 10 * kMilli, 1}};
  loop(std::vector{0U});
  for (const auto& [step, call] : first_calls)
    scenario.marks.emplace(call, Mark{step, false, step <= 50 ? 0 : 4});
  KeptRun kept;
  run_into(kept, scenario);
  EXPECT_EQ(kept.steps(NodeSet::of_range(NodeId{4}, NodeId{7})).steps.size(), kSteps - 50);
}

TEST_P(MarkedSteps, OneWithOtherCollectivesThanUsualHasItsOutputAsTheCause) {
  scenario.step = {{Verb::allreduce, kWorkNs}, {Verb::allreduce, kLateNs}};
  loop([](std::uint32_t step) { return std::vector{step == 80 ? 1U : 0U}; });
  mark();
  KeptRun kept;
  run_into(kept, scenario);
  for (const KeptSteps& cut :
       {kept.steps(), kept.steps(chosen_rules(*kept.saved(), {"MPI_Allreduce"}).at(0))}) {
    const std::optional<Cause>& cause = cut.steps.at(79).cause;
    ASSERT_TRUE(cause);
    EXPECT_EQ(cause.value().scope, CauseScope::all);
    EXPECT_GT(cause.value().excess_ns(), 0.8 * kLateNs);
  }
}

TEST_P(MarkedSteps, SomeRanksMayMarkSeldomOrCease) {
  scenario.step = {{Verb::allreduce, kWorkNs}};
  loop(std::vector{0U});
  mark({.only_rank = 2});
  for (const auto& [step, call] : first_calls) {
    if (step % 10 == 0) scenario.marks.emplace(call, Mark{step, false, 7});
    if (step <= 5) scenario.marks.emplace(call, Mark{step, false, 0});
  }
  delay(50, 2);
  expect_steps(steps_of(scenario), {{50, 2}});
}

TEST_P(MarkedSteps, ShowWhileTheRunGoesOnAndNeverChange) {
  scenario.step = {{Verb::sendrecv, 100 * kMilli}, {Verb::allreduce, kMicro}};
  loop([](std::uint32_t step) { return step % 40 < 30 ? std::vector{0U, 1U} : std::vector{0U}; });
  mark();
  const Execution execution(scenario);
  KeptRun kept;
  Job job(execution, kept);
  std::vector<std::vector<Record>> shown;
  for (SimTime now{2 * kSecond}; !job.run_until(now); now = now + 700 * kMilli) {
    shown.push_back(kept.steps().steps);
    ASSERT_GT(shown.back().at(shown.back().size() - 1).triggered_ns, now.ns - kSecond);
  }
  const std::vector<Record> all = kept.steps().steps;
  ASSERT_EQ(all.size(), kSteps);
  for (const std::vector<Record>& earlier : shown)
    EXPECT_EQ(encode_batch(earlier), encode_batch(std::span(all).first(earlier.size())));
}

// They are not marked, but named by a reader.
TEST_P(MarkedSteps, MayBeToldByAHaloAlone) {
  loop_of_halos();
  delay(50, 0);
  delay(100, 7);
  const KeptSteps named = told_by_halo();
  expect_steps(named, {{50, 0}, {100, 7}});
  EXPECT_EQ(named.steps.at(49).call.source(), "");
  EXPECT_NE(named.steps.at(99).call.source(), "");
}

TEST_P(MarkedSteps, ThatAHaloTellsGetTheCauseThatLiesInThemIfTwoFit) {
  loop_of_halos();
  delay(85, 0);
  delay(110, 7);
  expect_steps(told_by_halo(), {{85, 0}, {110, 7}});
}

TEST_P(MarkedSteps, ThatAHaloTellsNameNoRankThatWasStillAtWorkWhenTheyEnded) {
  loop_of_halos();
  delay(90, 7);
  delay(90, 5);
  scenario.delays.back().length_ns += kLateNs / 6;
  const Cause cause = told_by_halo().steps.at(89).cause.value();
  EXPECT_FALSE(cause.charged_to_node() && cause.node == NodeId{5});
}

TEST_P(MarkedSteps, ThatAHaloTellsNameNoSuchRankBehindAFoldEither) {
  loop_of_halos(30);
  delay(90, 7);
  delay(90, 5);
  scenario.delays.back().length_ns += kLateNs / 6;
  const Cause cause = told_by_halo().steps.at(89).cause.value();
  EXPECT_FALSE(cause.charged_to_node() && cause.node == NodeId{5});
}

// Its messages are out, so the others end that step long before its last call.
TEST_P(MarkedSteps, EndBeforeOneThatALaggingRankDiedIn) {
  scenario.step = {{Verb::post, kWorkNs}, {Verb::waitall, kWorkNs}};
  loop({0, 1});
  mark({.after_work = true});
  delay(50, 2, 1);
  scenario.sigterm = Execution(scenario).visit(first_calls[50] + 1, 2).left + kWorkNs / 2;
  EXPECT_EQ(steps_of(scenario).steps.size(), 49U);
}

TEST_P(MarkedSteps, PutNoRanksSmallLossesInASubCycleOnAll) {
  constexpr std::uint32_t kTurns = 10;
  for (const Nanos tile_ns : {50 * kMicro, 200 * kMicro}) {
    for (const std::uint32_t late : {0, 3}) {
      scenario = {.ranks = 4, .ranks_per_host = std::min(GetParam(), 4U), .jitter = 0.02};
      scenario.step = {{Verb::sendrecv, 400 * kMicro}, {Verb::allreduce, 10 * kMicro}};
      std::vector sites(kTurns, 0U);
      sites.push_back(1);
      loop(sites);
      mark();
      for (std::uint32_t call = 0; call < scenario.calls(); ++call) {
        if (scenario.site_of(call) != 0) continue;
        for (std::uint32_t rank = 1; rank < 4; ++rank)
          scenario.uneven_ns[{call, rank}] = rank * tile_ns;
        if (call - first_calls[100] < kTurns)
          scenario.delays.push_back({call, late, DelayKind::extra_work, 300 * kMicro});
      }
      steps_of(scenario).steps.at(99).each_cause([&](const Cause& cause) {
        EXPECT_NE(cause.scope, CauseScope::all) << tile_ns << " " << late;
      });
    }
  }
}

TEST_P(MarkedSteps, ThatAHaloTellsKeepTheirCauseAmongPausesThatAddUpToAsMuch) {
  loop_of_halos();
  delay(110, 7);
  for (std::uint32_t step = 82; step < 102; step += 2)
    scenario.delays.push_back({first_calls[step], 0, DelayKind::preempted_at_work, kLateNs / 10});
  const Cause cause = told_by_halo().steps.at(109).cause.value();
  EXPECT_EQ(std::pair(cause.kind, cause.node), std::pair(CauseKind::op, NodeId{7}));
}

TEST_P(MarkedSteps, ThatAHaloTellsHaveNoCauseIfTwoFitWhoseLinksAreFolded) {
  loop_of_halos(30);
  delay(85, 0);
  delay(110, 7);
  const KeptSteps named = told_by_halo();
  for (const std::size_t step : {85, 110})
    EXPECT_EQ(named.steps.at(step - 1).cause.value().kind, CauseKind::unknown);
}

INSTANTIATE_TEST_SUITE_P(Steps, MarkedSteps, testing::Values(1, 4, 8));

TEST(GuessedSteps, AreInDoubtIfAllRanksMeetOnlyInEveryFourth) {
  for (const Statement& each : {Statement{Verb::allreduce, 5 * kMilli, 1},
                                {Verb::allreduce, 200 * kMicro, 1},
                                {Verb::sendrecv, 5 * kMilli}}) {
    Scenario scenario{.ranks = 6,
                      .ranks_per_host = 3,
                      .splits = {{3}},
                      .prologue = {{Verb::split, kMicro, 1}},
                      .step = {each, {Verb::allreduce, kMicro}}};
    for (int turn = 0; turn < 75; ++turn)
      scenario.order.insert(scenario.order.end(), {0, 0, 0, 0, 1});
    const std::vector<Record> steps = steps_of(scenario).steps;
    ASSERT_FALSE(steps.empty());
    for (const Record& step : steps)
      ASSERT_TRUE(steps.size() == 300 || !step.call.source().empty())
          << int{raw(each.verb)} << " " << each.work_ns;
  }
}

TEST(NamedSteps, AHaloIsTimedOnlyWithinABudget) {
  Scenario scenario{.ranks_per_host = 2, .step = {{Verb::sendrecv, 2 * kMilli}}, .steps = 4'000};
  scenario.step.resize(40, {Verb::sendrecv, kMicro});
  KeptRun kept;
  run_into(kept, scenario);
  const std::unique_ptr<SavedRun> run = kept.saved();
  std::uint32_t whole = 0;
  for (std::uint32_t site = 0; site < scenario.step.size(); ++site) {
    const StepRule rule = chosen_rules(*run, {function_of(site)}).at(0);
    const std::unique_ptr<StepCutter> cutter = StepCutter::of(*run, rule);
    EXPECT_EQ(cutter->doubt().empty(), cutter->count() == scenario.steps);
    whole += cutter->doubt().empty() ? 1 : 0;
    ASSERT_GT(whole, 0U) << "the call that follows most work is kept";
  }
  EXPECT_LE(whole, 3U);
}

}  // namespace
}  // namespace lastin::mpi_sim
