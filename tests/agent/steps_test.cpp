// Where steps are cut, and what they are made of.
#include "steps_fixture.h"

namespace lastin::agent {
namespace {

TEST_F(StepsTest, ASolverWithAFixedCountIsNoStep) {
  for (int n = 1; n <= 400; ++n) {
    call(kCfl, 20 * kMilli);
    solve(50, 20 * kMicro);
  }
  EXPECT_GT(store.steps().steps.size(), 390U) << "steps must show while the run goes on";
  EXPECT_EQ(end(), 400U);
  EXPECT_EQ(slow_steps(), 0);
  EXPECT_EQ(step(400).step->last - step(400).step->first, 100U);
}

TEST_F(StepsTest, ExtraIterationsAreCountedInTheStepThatBeginsWithThem) {
  for (int n = 1; n <= 100; ++n) {
    solve(n == 60 ? 51 : 36 + n % 3, kMilli);
    call(kCfl, kMilli);
  }
  ASSERT_EQ(end(), 100U);
  EXPECT_EQ(slow_steps(), 1);
  const Record& slow = step(60);
  ASSERT_EQ(slow.step->grown.size(), 2U);
  EXPECT_EQ(slow.step->grown[0].runs, 51U);
  EXPECT_EQ(slow.step->grown[0].usual_runs, 37U);
  ASSERT_TRUE(slow.cause);
  EXPECT_EQ(slow.cause->scope, CauseScope::all);
  EXPECT_GT(slow.cause->excess_ns(), beyond_usual_ns(slow) * 9 / 10);
}

TEST_F(StepsTest, ASolverAloneGivesNoSteps) {
  solve(25'000, 20 * kMicro);
  EXPECT_EQ(end(), 0U);
}

TEST_F(StepsTest, NeitherInputNorOutputIsTheLoop) {
  for (int line = 0; line < 2'000; ++line) call("main:3 > read:5 > MPI_Allreduce", 10 * kMicro);
  for (int n = 1; n <= 200; ++n) {
    call(kCfl, 2 * kMilli);
    if (n % 25 == 0) call("main:12 > output:4 > MPI_Allgather", 40 * kMilli);
  }
  EXPECT_EQ(end(), 200U);
  EXPECT_EQ(slow_steps(), 8);
  EXPECT_EQ(step(25).step->grown.at(0).usual_runs, 0U);
}

TEST_F(StepsTest, OutputAtFixedCountsOutweighsACallAtVaryingOnes) {
  for (int n = 1, rebuild = 7; n <= 500; ++n) {
    call(kCfl, kMilli);
    if (n == rebuild) call("main:10 > rebuild:4 > MPI_Allreduce", 2 * kMilli);
    if (n == rebuild) rebuild += 6 + n % 7;
    if (n % 50 == 0) call("main:12 > output:4 > MPI_Allgather", kMilli);
  }
  EXPECT_EQ(end(), 500U);
}

TEST_F(StepsTest, WorkBelongsToTheCallAtTheTopOfItsLoop) {
  for (int n = 0; n < 50; ++n) {
    call(kCfl, n == 0 ? 10 * kMicro : n == 20 ? 50 * kMilli : kMilli);
    for (int tracer = 0; tracer < 4; ++tracer) call(kCfl, 3 * kMicro);
    call("main:9 > MPI_Allreduce", 3 * kMicro);
  }
  end();
  EXPECT_TRUE(is_slow(step(20)));
}

TEST_F(StepsTest, WorkThatOnlyEndsAtAnotherCallIsNoCause) {
  for (int n = 1; n <= 100; ++n) {
    if (n == 50) call("main:12 > output:4 > MPI_Allgather", 8 * kMilli);
    call(kCfl, n == 50 ? kMicro : 5 * kMilli);
  }
  ASSERT_EQ(end(), 100U);
  const auto slow =
      std::ranges::find_if(kept.steps, [](const Record& one) { return one.cause.has_value(); });
  ASSERT_NE(slow, kept.steps.end());
  EXPECT_LE(slow->cause->excess_ns(), beyond_usual_ns(*slow) + kMicro);
}

TEST_F(StepsTest, ADelaySpreadOverManyRunsIsOfAllRanksOnlyIfOthersHadIt) {
  for (int n = 1; n <= 100; ++n)
    sweep((n == 60 ? 40 : 30) * kMicro, (n == 50 || n == 60 ? 40 : 30) * kMicro);
  ASSERT_EQ(end(), 100U);
  EXPECT_EQ(step(50).cause.value().scope, CauseScope::node);
  EXPECT_EQ(step(50).cause.value().node, NodeId{3});
  EXPECT_EQ(step(50).cause.value().excess_ns(), 950 * kMicro);
  EXPECT_EQ(step(60).cause.value().scope, CauseScope::all);
}

TEST_F(StepsTest, ALastTurnThatLeavesBeforeItsWorkIsNoStep) {
  turn_from_the_top(101);
  EXPECT_EQ(end(), 100U);
}

TEST_F(StepsTest, AFirstTurnOnACalmerMachineIsStillAStep) {
  for (int n = 0; n < 100; ++n) call(kCfl, n == 69 ? 300 * kMilli : (n % 8 == 0 ? 4 : 11) * kMilli);
  ASSERT_EQ(end(), 100U);
  EXPECT_GE(step(70).duration_ns, 300 * kMilli);
}

TEST_F(StepsTest, TheLastStepsWorkEndsAtTheCallAfterTheLoop) {
  turn_from_the_top(100);
  ASSERT_EQ(end(8 * kMilli), 100U);
  EXPECT_GE(step(100).duration_ns, 8 * kMilli);
}

TEST_F(StepsTest, AStepThatWasSkippedOrLostAGenerationIsDropped) {
  const Markers all{NodeSet::of_range({}, NodeId{3}), all.ranks};
  store.add_facts(std::string(kFactsLog), encode_facts({.markers = {all}}));
  for (std::uint64_t n = 1, first = 1; n <= 30; ++n) {
    if (n == 12) continue;
    MarkedStep marked{Generation{n}, now_ns, 0, Label("world"), Generation{first}};
    call(kCfl, kMilli);
    if (n == 20) lose_one();
    marked.last = Generation{(first += n == 20 ? 2 : 1) - 1};
    marked.end_ns = now_ns;
    marked.ranks = 4;
    if (n != 25) store.add_facts(all.log(), encode_marked_steps({&marked, 1}));
  }
  EXPECT_EQ(end(), 27U);
  EXPECT_EQ(kept.dropped, (std::map<std::uint64_t, std::string>{
                              {12, "the program did not mark it"},
                              {20, "a generation of it was dropped, since it was lost"},
                              {25, "its marks were lost, if the program made any"}}));
}

TEST_F(StepsTest, AMarkedStepThatWasShownStaysSavedIfTheNextIsDropped) {
  const Markers all{NodeSet::of_range({}, NodeId{3}), all.ranks};
  store.add_facts(std::string(kFactsLog), encode_facts({.markers = {all}}));
  std::vector<Record> shown;
  for (std::uint64_t n = 1; n <= 30; ++n) {
    const Generation at{n};
    const Nanos start_ns = now_ns;
    n == 20 ? lose_one() : call(kMarkCall, kMilli);
    const MarkedStep marked{
        at, start_ns, now_ns, Label("world"), at, at, MarkedStep::End::with_last};
    store.add_facts(all.log(), encode_marked_steps({&marked, 1}));
    if (n == 19) shown = store.steps().steps;
  }
  ASSERT_EQ(close(), 29U);
  EXPECT_EQ(step(19), shown.at(18));
}

// Steps of a varying solver and a check, in several blocks.
class LongRuns : public StepsTest, public testing::WithParamInterface<bool> {
 protected:
  void take_step(int n) {
    if (GetParam()) call(kCfl, (n % 500 == 0 ? 100 : 10) * kMilli);
    solve(2 + n % 3, 20 * kMicro);
    if (!GetParam()) call(kCfl, (n % 500 == 0 ? 100 : 10) * kMilli);
  }
};

TEST_P(LongRuns, KeepTheirNumbersAcrossOutages) {
  for (int n = 1; n <= 2'600; ++n) {
    store.down = (n > 900 && n <= 1'200) || n == 2'222;
    take_step(n);
  }
  end();
  ASSERT_EQ(raw(kept.steps.back().generation), 2'600U);
  EXPECT_LE(kept.dropped.size(), 305U);
  for (const Record& one : kept.steps) {
    EXPECT_EQ(is_slow(one), raw(one.generation) % 500 == 0) << raw(one.generation);
    EXPECT_EQ(one.call.source(), "");
  }
  EXPECT_EQ(slow_steps(), 4);
}

TEST_P(LongRuns, ShowStepsThatNeverChange) {
  std::vector<std::vector<Record>> shown;
  for (int n = 1; n <= 2'100; ++n) {
    take_step(n);
    if (n == 750 || (n >= 1'023 && n <= 1'026)) shown.push_back(store.steps().steps);
  }
  ASSERT_EQ(end(), 2'100U);
  for (const std::vector<Record>& earlier : shown) {
    ASSERT_GT(earlier.size(), 740U);
    EXPECT_TRUE(std::equal(earlier.begin(), earlier.end(), kept.steps.begin()));
  }
}

INSTANTIATE_TEST_SUITE_P(Steps, LongRuns, testing::Bool());

}  // namespace
}  // namespace lastin::agent
