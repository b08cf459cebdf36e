// Steps whose barrier changes, or is not the only one.
#include "steps_fixture.h"

namespace lastin::agent {
namespace {

class StepMoves : public StepsTest {
 protected:
  static NodeSet ranks(std::uint32_t first, std::uint32_t last) {
    return NodeSet::of_range(NodeId{first}, NodeId{last});
  }
  void open(std::uint64_t id, const NodeSet& members = ranks(0, 3)) {
    recorder.open(BarrierId{id}, {std::to_string(id), members});
  }
};

class FoundStepsMove : public StepMoves,
                       public testing::WithParamInterface<std::tuple<Nanos, bool>> {};

// Before the loop is taken, after that, and long before the end.
TEST_P(FoundStepsMove, AndKeepTheirCount) {
  const auto [work_ns, at_top] = GetParam();
  for (int n = 1; n <= 200; ++n) {
    if (n == 80) {
      open(2);
      barrier = BarrierId{2};
    }
    const int works_of = at_top ? n - 1 : n;
    call(kCfl, works_of == 0 ? 10 * kMicro : works_of == 150 ? 5 * work_ns : work_ns);
  }
  call("main:20 > MPI_Barrier", work_ns);
  EXPECT_EQ(store.steps().steps.size() < 80, work_ns < kSecond);
  ASSERT_EQ(close(), 200U);
  EXPECT_EQ(raw(kept.steps.back().generation), 200U);
  for (const Record& one : kept.steps) {
    EXPECT_EQ(one.step.value().barrier.name() == "2", raw(one.generation) >= (at_top ? 79U : 80U));
    EXPECT_EQ(is_slow(one), raw(one.generation) == 150);
  }
}

INSTANTIATE_TEST_SUITE_P(Steps, FoundStepsMove,
                         testing::Combine(testing::Values(3 * kMilli, 100 * kMilli, kSecond),
                                          testing::Bool()));

TEST_F(StepMoves, FoundStepsAreFollowedThroughAnyNumberOfBarriers) {
  for (std::uint64_t id = 2; id <= 31; ++id) {
    open(id);
    barrier = BarrierId{id};
    for (int n = 0; n < 20; ++n) call(kCfl, 500 * kMilli);
  }
  ASSERT_EQ(close(), 600U);
  EXPECT_EQ(step(600).step.value().barrier.name(), "31");
}

TEST_F(StepMoves, ABarrierThatMakesTheSameCallInBetweenTakesNoStepsOver) {
  open(2);
  for (int n = 1; n <= 200; ++n) {
    for (std::uint64_t id = n > 100 && n % 10 == 0 ? 2 : 1; id > 0; --id) {
      barrier = BarrierId{id};
      call(kCfl, id == 1 ? kSecond : kMilli);
    }
  }
  close();
  ASSERT_EQ(kept.steps.size(), 200U);
  EXPECT_EQ(step(200).call.source(), "");
}

TEST_F(StepMoves, StepsAfterABriefMoveHaveADoubt) {
  open(2);
  for (int n = 1; n <= 1'600; ++n) {
    barrier = BarrierId{n > 1'400 && n <= 1'450 ? 2U : 1U};
    call(kCfl, 5 * kMilli);
  }
  close();
  for (const bool named : {false, true}) {
    if (named) kept = store.steps(chosen_rules(*store.saved(), {"cfl"}).at(0));
    EXPECT_EQ(step(1'400).call.source(), "");
    EXPECT_TRUE(step(1'401).call.source().ends_with("those turns are not counted"));
    EXPECT_EQ(kept.steps.back().call.source(), step(1'401).call.source());
  }
}

TEST_F(StepMoves, TheLoopIsFoundAfterASetUpOnManyBusierBarriers) {
  for (std::uint64_t id = 2; id <= 30; ++id) {
    open(id);
    barrier = BarrierId{id};
    for (int n = 0; id < 30 && n < 300; ++n) call("main:4 > plan:2 > MPI_Allreduce", kMicro);
  }
  for (int n = 0; n < 100; ++n) call(kCfl, 20 * kMilli);
  EXPECT_EQ(close(), 100U);
}

TEST_F(StepMoves, EachComponentHasItsOwnLoop) {
  open(2, ranks(0, 0));
  open(3, ranks(1, 3));
  for (int n = 1; n <= 40; ++n) {
    barrier = BarrierId{2};
    for (int i = 0; i < 5; ++i) call("main:7 > atmosphere:3 > MPI_Allreduce", kMilli);
    barrier = BarrierId{3};
    for (int i = 0; i < 2; ++i) call("main:9 > ocean:3 > MPI_Allreduce", 4 * kMilli);
  }
  EXPECT_EQ(close(), 80U);
  EXPECT_EQ(store.steps(ranks(1, 3)).steps.size(), 80U);
  EXPECT_EQ(store.steps(ranks(0, 0)).steps.size(), 200U);
}

TEST_F(StepMoves, AnotherComponentsCallsEndNoSteps) {
  open(2, ranks(0, 1));
  open(3, ranks(2, 3));
  for (int n = 1; n <= 100; ++n) {
    barrier = BarrierId{2};
    call(kCfl, (n == 70 ? 50 : 2) * kMilli);
    barrier = BarrierId{3};
    call("main:9 > ocean:3 > MPI_Allreduce", kMilli);
  }
  close();
  ASSERT_EQ(kept.steps.size(), 100U);
  EXPECT_EQ(step(70).step.value().barrier.name(), "2");
  EXPECT_LT(step(70).triggered_ns - step(69).triggered_ns, 53 * kMilli);
  EXPECT_TRUE(is_slow(step(70)));
}

}  // namespace
}  // namespace lastin::agent
