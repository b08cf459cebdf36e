// Whether what follows a loop's last call is a step.
#include "steps/message_loop.h"
#include "steps_fixture.h"

namespace lastin::agent {
namespace {

constexpr std::string_view kAfterLoop = "main:20 > MPI_Barrier";

class LastStep : public StepsTest {
 protected:
  // Turns that begin with `calls` collectives. The last one's work is still to come.
  void turn(int turns, int calls, std::uint32_t ops) {
    for (int n = 0; n < turns; ++n) {
      n == 0 ? call(kCfl, 10 * kMicro) : work(kCfl, {{"advect", ops, 8 * kMilli}});
      for (int i = 1; i < calls; ++i) call("main:9 > MPI_Allreduce", 3 * kMicro);
    }
  }

  struct Ops {
    std::string_view name;
    std::uint32_t count = 0;
    Nanos in_all_ns = 0;
  };
  // A walked generation of those, the latest first.
  void work(std::string_view path, std::initializer_list<Ops> parts) {
    constexpr std::size_t kListed = 32;
    Chain chain{{{NodeId{1}, Label(path), OpId{}, kMicro}}};
    Nanos length_ns = kMicro;
    for (const auto& [name, count, in_all_ns] : parts) {
      length_ns += in_all_ns;
      if (count == 0) chain.links.front().duration_ns += in_all_ns;
      for (std::uint32_t i = 0; i < count; ++i)
        chain.links.push_back({NodeId{1}, Label(name), OpId{}, in_all_ns / count});
    }
    if (chain.links.size() > kListed) {
      chain.fold = {chain.links.size() - kListed, length_ns / 2};
      chain.links.resize(kListed);
      chain.links.back().delayed_by = DelayedBy::folded;
    }
    walk(path, std::move(chain), length_ns);
  }
};

class LastStepWithHalos : public LastStep,
                          public testing::WithParamInterface<std::tuple<int, std::uint32_t>> {
 protected:
  const int calls = std::get<0>(GetParam());
  const std::uint32_t ops = std::get<1>(GetParam());
};

TEST_P(LastStepWithHalos, IsNotAnOutputThatTakesAsLong) {
  turn(31, calls, ops);
  work(kAfterLoop, {{"gather", ops / 4, 8 * kMilli}});
  EXPECT_EQ(close(), 30U);
}

TEST_P(LastStepWithHalos, IsKeptBeforeALongOutput) {
  turn(30, calls, ops);
  work(kAfterLoop, {{"gather", 1, 30 * kMilli}, {"advect", ops, 8 * kMilli}});
  ASSERT_EQ(close(), 30U);
  EXPECT_EQ(step(30).call.source(), ops == 4 ? kHoldsMessageLoop : "");
}

TEST_P(LastStepWithHalos, IsKeptIfItsOpsOnlyHaveOtherNames) {
  turn(30, calls, ops);
  work(kAfterLoop, {{"advect from another line", ops, 8 * kMilli}});
  EXPECT_EQ(close(), 30U);
}

TEST_P(LastStepWithHalos, IsKeptIfItsWorkMayLieInTheFold) {
  turn(30, calls, ops);
  work(kAfterLoop, {{"gather", 100, kMilli}, {"advect", ops, 8 * kMilli}});
  EXPECT_EQ(close(), 30U);
}

INSTANTIATE_TEST_SUITE_P(Steps, LastStepWithHalos,
                         testing::Combine(testing::Values(1, 3), testing::Values(4U, 400U)));

TEST_F(LastStep, IsNotTheEndOfALoopWhoseOnlyCallSaysWhenToLeave) {
  turn(31, 1, 0);
  call(kAfterLoop, 10 * kMicro);
  EXPECT_EQ(end(), 30U);
}

TEST_F(LastStep, WithAShortSolveIsKeptJustAfterASlowSpell) {
  for (int n = 1; n <= 100; ++n) {
    call(kCfl, n > 50 && n < 97 ? 200 * kMilli : 8 * kMilli);
    solve(n < 100 ? 20 + n % 7 : 10, 100 * kMicro);
  }
  EXPECT_EQ(end(10 * kMicro), 100U);
}

TEST_F(LastStep, AloneHasADoubtIfNoCallTellsItFromOutput) {
  turn(30, 3, 0);
  ASSERT_EQ(end(8 * kMilli), 30U);
  EXPECT_EQ(step(29).call.source(), "");
  EXPECT_NE(step(30).call.source(), "");
}

TEST_F(LastStep, HoldsNoLoopOfMessagesForHavingManyTasksOfOneName) {
  Record record{.duration_ns = 20 * kMilli, .chains = {{}}};
  record.chains[0].links.assign(20, {NodeId{1}, Label("task tile"), OpId{}, kMilli});
  EXPECT_EQ(message_loop_turns(record, 8), 0U);
}

TEST_F(LastStep, HoldsNoLoopOfMessagesIfThatHasAnotherCommunicatorsSums) {
  Record record{.duration_ns = 20 * kMilli, .chains = {{}}};
  record.chains[0].links.assign(20, {NodeId{1}, Label("iteration"), OpId{}, kMilli});
  EXPECT_EQ(message_loop_turns(record, 8), 20U);
  for (Link& link : record.chains[0].links) link.crossed = {Label("solver")};
  EXPECT_EQ(message_loop_turns(record, 8), 0U);
}

TEST_F(LastStep, HoldsNoLoopOfMessagesIfThatIsAnotherComponents) {
  const BarrierId atmosphere{2};
  recorder.open(barrier = BarrierId{3}, {"ocean", NodeSet::of_range(NodeId{0}, NodeId{1})});
  const BarrierId ocean = barrier;
  recorder.open(atmosphere, {"atmosphere", NodeSet::of_range(NodeId{2}, NodeId{3})});
  Chain chain{{{NodeId{1}, Label("ocean"), OpId{}, kMicro}}};
  chain.links.resize(5, {NodeId{2}, Label("air"), OpId{}, 5 * kMilli});
  for (int n = 0; n < 50; ++n) {
    const Nanos began_ns = now_ns;
    barrier = atmosphere;
    for (int turn = 0; turn < 4; ++turn) call(kCfl, 4 * kMilli);
    barrier = ocean;
    now_ns = began_ns;
    walk(kCfl, chain, 20 * kMilli + kMicro);
  }
  close();
  const mpi_sim::KeptSteps steps = store.steps(NodeSet::of_range(NodeId{0}, NodeId{1}));
  ASSERT_EQ(steps.steps.size(), 50U);
  EXPECT_EQ(steps.steps.front().call.source(), "");
}

TEST_F(LastStep, MayEnterALibraryFromAnotherLine) {
  for (int n = 1; n <= 30; ++n) {
    const std::string way_in = n < 30 ? "main:4 > ... > " : "main:5 > ... > ";
    call(way_in + "check:3 > MPI_Allreduce", 10 * kMicro);
    call(way_in + "sum:3 > MPI_Allreduce", 5 * kMilli);
  }
  EXPECT_EQ(close(), 30U);
}

}  // namespace
}  // namespace lastin::agent
