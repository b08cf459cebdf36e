// Where steps are cut, and what they are made of.
#include "steps_fixture.h"

namespace lastin::agent {
namespace {

TEST_F(StepsTest, ASolverWithAFixedCountIsNoStep) {
  for (int n = 1; n <= 400; ++n) {
    call(kCfl, 20 * kMilli);
    solve(50, 20 * kMicro);
  }
  EXPECT_GT(kept.steps.size(), 390U) << "steps must show while the run goes on";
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
  for (std::uint64_t n = 1; n <= 30; ++n) {
    if (n != 12) recorder.add_marks({{Generation{n}, RunTime{now_ns + 1}}});
    call(kCfl, kMilli);
    if (n == 20) lose_one();
  }
  EXPECT_EQ(end(), 28U);
  EXPECT_EQ(kept.dropped, (std::vector<std::uint64_t>{12, 20}));
}

}  // namespace
}  // namespace lastin::agent
