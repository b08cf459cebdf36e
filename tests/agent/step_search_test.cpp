// Which loop is taken for the time steps.
#include "steps/step_cutter.h"
#include "steps_fixture.h"

namespace lastin::agent {
namespace {

// Patterns that repeat, with some calls out of turn, and cut off anywhere.
TEST(StepSearch, EndsForAnyOrderOfCalls) {
  for (unsigned seed = 0; seed < 1'000; ++seed) {
    std::minstd_rand random(seed + 1);
    std::vector<std::uint32_t> pattern;
    const auto calls = static_cast<std::uint32_t>(2 + random() % 4);
    for (auto runs = 2 + random() % 5; runs > 0; --runs)
      pattern.insert(pattern.end(), 1 + random() % 3, static_cast<std::uint32_t>(random() % calls));
    RecordColumns columns;
    columns.resize(5 + random() % 300);
    for (std::uint32_t call = 0; call < calls; ++call)
      columns.places.push_back({.call = Label("main:" + std::to_string(call))});
    for (std::size_t row = 0; row < columns.size(); ++row) {
      const bool out_of_turn = random() % 10 < seed % 3;
      columns.place[row] = out_of_turn ? random() % calls : pattern[row % pattern.size()];
      columns.triggered_ns[row] = columns.start_ns(row) + (kMicro << random() % 12);
    }
    CallHistory history;
    history.add(columns, 0, columns.size());
    if (const std::optional<MainLoop> loop = history.main_loop()) {
      EXPECT_GE(loop->steps, 3U) << seed;
    }
  }
}

TEST_F(StepsTest, BurstsOfOutputAreNoStepsHoweverManyCallsTheyMake) {
  for (int n = 1; n <= 1'250; ++n) {
    call(kCfl, 5 * kMilli);
    if (n % 100 != 0) continue;
    if (n > 200) call("main:11 > output:2 > MPI_Barrier", 30 * kMicro);
    for (int field = 0; field < 150; ++field)
      call("main:11 > output:4 > MPI_Allreduce", 30 * kMicro);
  }
  EXPECT_EQ(end(), 1'250U);
}

TEST_F(StepsTest, ASubCycleBeforeAQuickSolverIsNoTimeLoop) {
  for (int n = 1; n <= 120; ++n) {
    for (int i = 0; i < 8; ++i) call("main:7 > barotropic:4 > MPI_Allreduce", kMilli);
    call(kCfl, 20 * kMicro);
    solve(20, 20 * kMicro);
  }
  EXPECT_EQ(end(), 120U);
}

TEST_F(StepsTest, StagesBeforeAStepsOtherCallAreOneStep) {
  for (int n = 1; n <= 100; ++n) {
    for (int stage = 0; stage < 2; ++stage) call(kCfl, (n == 70 ? 50 : 2) * kMilli);
    call("main:9 > energy:2 > MPI_Allreduce", kMilli);
  }
  ASSERT_EQ(end(), 100U);
  EXPECT_GT(step(70).duration_ns, 100 * kMilli);
  EXPECT_TRUE(step(70).call.source().ends_with(kCfl));
}

TEST_F(StepsTest, OutputInEverySecondStepLeavesTheStepsInDoubt) {
  constexpr std::string_view kOutput = "main:9 > write_fields:2 > MPI_Barrier";
  for (int n = 1; n <= 100; ++n) {
    call(kCfl, 2 * kMilli);
    if (n % 2 == 0) call(kOutput, kMilli);
  }
  ASSERT_EQ(end(), 100U);
  EXPECT_TRUE(step(70).call.source().ends_with(kOutput));
}

TEST_F(StepsTest, ANameLikeOutputEndsNoDoubt) {
  constexpr std::string_view kReport = "main:9 > print_residual:2 > MPI_Allreduce";
  for (int n = 1; n <= 12; ++n) {
    for (int iteration = 0; iteration < 20; ++iteration) call(kCfl, 2 * kMilli);
    call(kReport, kMilli);
  }
  ASSERT_EQ(end(), 240U);
  EXPECT_TRUE(step(7).call.source().ends_with(kReport));
}

TEST_F(StepsTest, ALoopThatEndsBetweenTwoOutputsIsNoSolver) {
  for (int n = 1; n <= 250; ++n) {
    call(kCfl, 2 * kMilli);
    if (n % 20 == 0) call("main:9 > diagnose:2 > MPI_Allreduce", kMilli);
  }
  ASSERT_EQ(end(), 250U);
  EXPECT_EQ(step(7).call.source(), "");
}

TEST_F(StepsTest, ShortStagesMayBeStepsToo) {
  for (int n = 1; n <= 200; ++n) {
    call(kCfl, 200 * kMicro);
    if (n % 2 == 0) call("main:9 > diagnose:2 > MPI_Allreduce", 200 * kMicro);
  }
  ASSERT_EQ(end(), 100U);
  EXPECT_TRUE(step(7).call.source().ends_with(kCfl));
}

TEST_F(StepsTest, AFewRunsWithASolverEachAreOneLoop) {
  for (int run = 0; run < 5; ++run) {
    const std::string solver = "main:9 > solver" + std::to_string(run);
    for (int i = 0; i <= run % 2; ++i) call("main:4 > plan:2 > MPI_Allreduce", kMilli);
    for (int n = 0; n < 100; ++n) {
      call(kCfl, 4 * kMilli);
      for (int i = 0; i < 9 + n % 4; ++i) call(solver + ":4 > MPI_Allreduce", kMilli);
      call(solver + ":9 > MPI_Allreduce", kMilli);
    }
  }
  EXPECT_EQ(end(), 500U);
}

TEST_F(StepsTest, TheLoopsBarrierMayComeAfterManyOthers) {
  barrier = BarrierId{1'000};
  for (std::uint64_t id = 2; id <= raw(barrier); ++id)
    recorder.open(BarrierId{id}, {std::to_string(id), NodeSet::of_range(NodeId{0}, NodeId{3})});
  for (int n = 1; n <= 100; ++n) call(kCfl, 2 * kMilli);
  EXPECT_EQ(end(), 100U);
}

TEST_F(StepsTest, TheStepsCallMayBeRarerThanManyOthers) {
  for (int n = 1; n <= 20; ++n) {
    call(kCfl, 20 * kMilli);
    for (int i = 0; i < 5 + n % 4; ++i) {
      for (int line = 0; line < 100; ++line)
        call("main:9 > solve:" + std::to_string(line) + " > MPI_Allreduce", 10 * kMicro);
    }
  }
  EXPECT_EQ(end(), 20U);
}

class LongSolves : public StepsTest, public testing::WithParamInterface<bool> {};

TEST_P(LongSolves, OfAFixedLengthAreStepsThoughTheyOutlastTheRest) {
  constexpr std::string_view kIteration = "main:9 > solve:4 > MPI_Allreduce";
  for (int n = 1; n <= 12; ++n) {
    walk(GetParam() ? kCfl : kIteration, {{}, Label("physics"), OpId{1}, 2 * kMilli});
    for (int i = 0; i < 4'000; ++i) call(kIteration, 5 * kMicro);
  }
  EXPECT_EQ(end(), 12U);
}

INSTANTIATE_TEST_SUITE_P(Steps, LongSolves, testing::Bool());

TEST_F(StepsTest, ARunWhoseStepsOnlyPausesTellIsReadFromItsStartOnce) {
  constexpr std::string_view kIteration = "main:9 > solve:4 > MPI_Allreduce";
  for (int n = 1; n <= 1'100; ++n) {
    store.down = n == 700;
    walk(kIteration, {{}, Label("physics"), OpId{1}, 20 * kMilli});
    for (int i = 0; i < 100 + n % 7; ++i) call(kIteration, 5 * kMicro);
  }
  ASSERT_GT(end(), 1'090U);
  const std::unique_ptr<SavedRun> run = store.saved();
  const StepRule rule = first_rule(*run).value();
  std::string bytes;
  const Memo memo{[&] { return bytes; }, [&](std::string_view more) { bytes = more; }};
  const std::uint64_t steps = StepCutter::of(*run, rule, memo)->count();
  store.rows_read = 0;
  EXPECT_EQ(StepCutter::of(*run, rule, memo)->count(), steps);
  EXPECT_LT(store.rows_read, 10'000U);
  EXPECT_TRUE(store.steps(rule, memo).steps == kept.steps);
}

TEST_F(StepsTest, AFirstStepWithAShortPathThroughTheOtherModelIsAStep) {
  walk(kCfl, {{{NodeId{1}, Label("air"), {}, kMilli}, {NodeId{9}, Label("ocean")}}}, 25 * kMilli);
  for (int n = 2; n <= 80; ++n) sweep((n == 50 ? 20'000 : 200) * kMicro, 200 * kMicro);
  ASSERT_EQ(close(), 80U);
  EXPECT_TRUE(is_slow(step(50)));
}

TEST_F(StepsTest, AFirstStepThatNeedNotWaitForTheOtherModelIsAStep) {
  for (int n = 1; n <= 80; ++n) {
    const Nanos own_ns = (n == 50 ? 300 : 3) * kMilli;
    const Nanos others_ns = n == 1 ? 0 : 27 * kMilli;
    Chain chain{{{NodeId{1}, Label("ocean"), {}, own_ns}, {NodeId{9}, Label("air")}}};
    if (n > 1) chain.fold = {200, others_ns};
    walk(kCfl, std::move(chain), own_ns + others_ns);
  }
  ASSERT_EQ(close(), 80U);
  EXPECT_TRUE(is_slow(step(50)));
}

TEST_F(StepsTest, ALibrarysLoopThatIsEnteredFromTwoLinesIsOne) {
  for (int n = 1; n <= 200; ++n)
    call(std::string(n <= 60 ? "main:4" : "main:5") + " > ... > sum:3 > MPI_Allreduce", 5 * kMilli);
  EXPECT_EQ(end(), 200U);
}

TEST_F(StepsTest, AFirstStepThatIsCalledFromAnotherLineLeavesADoubt) {
  for (int n = 1; n <= 40; ++n)
    call(std::string(n == 1 ? "main:14" : "main:24") + " > advance:7 > sum:3 > MPI_Allreduce",
         5 * kMilli);
  ASSERT_EQ(end(), 39U);
  EXPECT_TRUE(step(7).call.source().ends_with("each number is one too low"));
}

TEST_F(StepsTest, ACheckInEverySecondStepEndsNoStages) {
  for (int n = 1; n <= 100; ++n) {
    call(kCfl, 2 * kMilli);
    if (n % 2 == 0) call("main:9 > energy:2 > MPI_Allreduce", 10 * kMicro);
  }
  EXPECT_EQ(end(), 100U);
}

TEST_F(StepsTest, AfterASetUpTheLoopsEndShowsThatItsCallIsAtTheTop) {
  for (int n = 0; n < 100; ++n) call(kCfl, (n == 0 ? 900 : n == 70 ? 50 : 8) * kMilli);
  ASSERT_EQ(end(8 * kMilli), 100U);
  EXPECT_TRUE(is_slow(step(70)));
  EXPECT_EQ(step(70).call.source(), "");
}

class CallsInRuns : public StepsTest, public testing::WithParamInterface<int> {};

TEST_P(CallsInRuns, AreOneStepTogether) {
  const int run = GetParam();
  for (int n = 1; n <= 300; ++n) {
    for (int i = 0; i < run; ++i) call(kCfl, 2 * kMilli);
    for (int i = 0; i < run; ++i) call("main:9 > MPI_Allreduce", (n == 70 ? 50 : 5) * kMilli);
  }
  ASSERT_EQ(end(), 300U);
  EXPECT_TRUE(is_slow(step(70)));
}

INSTANTIATE_TEST_SUITE_P(Steps, CallsInRuns, testing::Values(2, 3, 4));

class SolverAlone : public StepsTest, public testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(SolverAlone, TheWorkBetweenItsSolvesTellsTheSteps) {
  constexpr std::string_view kIteration = "main:9 > MPI_Allreduce";
  const auto [work_first, variety] = GetParam();
  const auto work = [&](Nanos length_ns) {
    walk(kIteration, {{}, Label("work"), OpId{1}, length_ns});
  };
  for (int n = 1; n <= 300; ++n) {
    n == 1 && !work_first ? call(kIteration, 10 * kMicro) : work(4 * kMilli);
    for (int i = 1; i < 40 + n % variety; ++i)
      n == 70 && i == 10 ? work(50 * kMilli) : call(kIteration, 10 * kMicro);
  }
  ASSERT_EQ(end(4 * kMilli), 300U);
  EXPECT_GT(step(70).duration_ns, 50 * kMilli);
}

INSTANTIATE_TEST_SUITE_P(Steps, SolverAlone,
                         testing::Combine(testing::Bool(), testing::Values(1, 9)));

TEST_F(StepsTest, ShortStepsThatLoseTheirCoresNowAndThenAreStillSteps) {
  const Link held{NodeId{1}, Label("work"), OpId{1}, 4 * kMilli};
  const Cause lost{CauseKind::relay, held.node, held.node, held.op, 3'800 * kMicro};
  for (int n = 1; n <= 1'000; ++n)
    n % 15 == 0 ? walk(kCfl, held, {lost}) : call(kCfl, 200 * kMicro);
  EXPECT_EQ(end(), 1'000U);
}

// After a set-up, 100 turns of 20 ms on a communicator that `made_by` made, `lead_in_ns` into the
// run.
MainLoop loop_on(std::string_view made_by, std::string_view call, Nanos lead_in_ns, bool again) {
  RecordColumns columns{.previous_triggered_ns = lead_in_ns, .places = {{.call = Label(call)}}};
  columns.resize(100);
  for (std::size_t row = 0; row < columns.size(); ++row)
    columns.triggered_ns[row] = columns.start_ns(row) + (row == 0 ? 5 * kMicro : 20 * kMilli);
  CallHistory history;
  history.add(columns, 0, columns.size());
  return history.main_loop({Label(made_by), again, lead_in_ns}).value();
}

bool is_at_top(std::string_view made_by, std::string_view call, Nanos lead_in_ns,
               bool again = false) {
  return loop_on(made_by, call, lead_in_ns, again).at_top;
}

TEST(StepSearch, ACommunicatorThatMayHaveBeenMadeInTheFirstStepLeavesADoubt) {
  constexpr std::string_view kSum = "main:9 > sum:4 > MPI_Allreduce";
  EXPECT_NE(loop_on("main:9 > sum:2 > MPI_Comm_dup", kSum, kSecond, false).doubt, "");
  EXPECT_EQ(loop_on("main:9 > sum:2 > MPI_Comm_dup", kSum, kMilli, false).doubt, "");
  EXPECT_EQ(loop_on("main:5 > init:2 > MPI_Comm_dup", kSum, kSecond, false).doubt, "");
}

TEST(StepSearch, ACommunicatorThatIsMadeAfterTheFirstWorkPutsNoCallAtTheTop) {
  EXPECT_FALSE(is_at_top("main:19 > own:9 > MPI_Comm_dup", "main:19 > MPI_Allreduce", kSecond));
  EXPECT_FALSE(is_at_top("main:18 > MPI_Comm_dup", "main:19 > MPI_Allreduce", kSecond, true));
  EXPECT_FALSE(is_at_top("main:18 > MPI_Comm_dup", "main:19 > MPI_Allreduce", 21 * kMilli));
  EXPECT_FALSE(
      is_at_top("main:9 > sum:2 > MPI_Comm_dup", "main:9 > sum:4 > MPI_Allreduce", 21 * kMilli));
  EXPECT_TRUE(is_at_top("main:9 > run:2 > init:1 > MPI_Comm_dup",
                        "main:9 > run:6 > check:3 > MPI_Allreduce", 20 * kMilli));
  for (const Nanos set_up_ns : {kMilli, kSecond}) {
    EXPECT_TRUE(is_at_top("main:5 > MPI_Comm_dup", "main:19 > MPI_Allreduce", set_up_ns));
    EXPECT_TRUE(
        is_at_top("main:9 > run:2 > MPI_Comm_dup", "main:9 > run:6 > MPI_Allreduce", set_up_ns));
  }
}

}  // namespace
}  // namespace lastin::agent
