// A step is held against the usual step.
#include "steps_fixture.h"

namespace lastin::agent {
namespace {

constexpr std::string_view kSolve = "main:9 > solve:4 > MPI_Allreduce";

Link run_of(std::string_view op, Nanos length_ns, std::uint32_t rank = 0) {
  return {NodeId{rank}, Label(op), OpId{1}, length_ns};
}

Cause excess_in(const Link& run, Nanos typical_ns, CauseScope scope = CauseScope::node) {
  return {.node = run.node,
          .peer = run.node,
          .op = run.op,
          .duration_ns = run.duration_ns,
          .typical_ns = typical_ns,
          .link = 0,
          .scope = scope};
}

Nanos charged_in_all_ns(const Record& step) {
  Nanos sum_ns = 0;
  step.each_cause([&](const Cause& cause) { sum_ns += cause.excess_ns(); });
  return sum_ns;
}

// From step 140 on, its generation calls the physics a cause, as one does once it has samples.
TEST_F(StepsTest, WorkThatEveryStepHasIsNoCauseAndHidesNone) {
  const Link physics = run_of("physics", 40 * kMilli);
  const Link late = run_of("iteration", 25 * kMilli + 200 * kMicro, 1);
  for (int n = 1; n <= 200; ++n) {
    call(kCfl, 10 * kMicro);
    walk(kSolve, physics,
         n < 140 ? std::vector<Cause>() : std::vector{excess_in(physics, 0, CauseScope::all)});
    for (int i = 1; i < 30; ++i) {
      n == 150 && i == 10 ? walk(kSolve, late, {excess_in(late, 200 * kMicro)})
                          : call(kSolve, 200 * kMicro);
    }
  }
  ASSERT_EQ(end(), 200U);
  for (const Record& one : kept.steps) {
    EXPECT_EQ(one.cause.has_value(), raw(one.generation) == 150) << raw(one.generation);
    EXPECT_LE(charged_in_all_ns(one), std::max<Nanos>(beyond_usual_ns(one), 0));
  }
  const Cause cause = step(150).cause.value();
  EXPECT_EQ(std::tuple(cause.op, cause.node, cause.scope),
            std::tuple(late.op, late.node, CauseScope::node));
  EXPECT_GT(cause.excess_ns(), 24 * kMilli);
  EXPECT_EQ(step(150).chains.at(0).links.at(cause.link.value()), late);
}

TEST_F(StepsTest, ARankThatIsSlowInEveryStepIsNotTheCauseOfASlowOne) {
  const Link always = run_of("physics", 15 * kMilli, 2);
  const Link late = run_of("mixing", 4 * kMilli, 1);
  for (int n = 1; n <= 100; ++n) {
    walk(kCfl, always, {excess_in(always, 5 * kMilli)});
    n == 80 ? walk(kSolve, late, {excess_in(late, kMilli)}) : call(kSolve, kMilli);
  }
  ASSERT_EQ(end(), 100U);
  EXPECT_EQ(step(80).cause.value().node, late.node);
  EXPECT_TRUE(step(80).other_causes.empty());
}

TEST_F(StepsTest, ALongerSolveNamesTheOpThatRanMoreOften) {
  for (int n = 1; n <= 100; ++n) {
    call(kCfl, 10 * kMicro);
    walk(kSolve, run_of("physics", 12 * kMilli));
    for (int i = 1; i < (n == 60 ? 100 : 5 + n % 2); ++i)
      walk(kSolve, run_of("iteration", 2 * kMilli));
  }
  ASSERT_EQ(end(), 100U);
  EXPECT_EQ(step(60).cause.value().op.name(), "iteration");
  EXPECT_EQ(step(60).cause.value().runs, 99U);
  EXPECT_GT(step(60).cause.value().excess_ns(), beyond_usual_ns(step(60)) * 9 / 10);
  EXPECT_TRUE(step(60).other_causes.empty());
}

TEST_F(StepsTest, AStepThatIsQuickAfterPausedOnesTakesNoOutputFromThem) {
  const Link held = run_of("physics", 7 * kMilli);
  const Cause lost{CauseKind::relay, held.node, held.node, held.op, 5 * kMilli};
  for (int n = 1; n <= 100; ++n) {
    n > 40 && n <= 50 ? walk(kCfl, held, {lost}) : call(kCfl, 2 * kMilli);
    if (n % 25 == 0) call("main:12 > output:4 > MPI_Allgather", 40 * kMilli);
  }
  ASSERT_EQ(end(), 100U);
  EXPECT_GT(step(50).duration_ns, 40 * kMilli);
}

// With how many calls, whether it comes before the step's sum, and the work between the two.
class OutputBesideTheSum : public StepsTest,
                           public testing::WithParamInterface<std::tuple<int, bool, Nanos>> {};

TEST_P(OutputBesideTheSum, IsInItsOwnStep) {
  const auto [calls, comes_first, between_ns] = GetParam();
  const auto output = [&, count = calls](std::string_view path, Nanos work_ns) {
    for (int i = 0; i < count; ++i) call(path, (i == 0 ? work_ns : 0) + 60 * kMilli / count);
  };
  // Over several blocks of steps.
  for (int n = 1; n <= 1'100; ++n) {
    const bool writes = n % 25 == 0;
    if (writes && comes_first)
      output("main:7 > output:4 > MPI_Allgather", 10 * kMilli - between_ns);
    const bool has_output_before = comes_first ? writes : n % 25 == 1 && n > 1;
    call(kCfl, !has_output_before ? 10 * kMilli
               : comes_first      ? between_ns
                                  : 10 * kMilli - 2 * between_ns);
    if (writes && !comes_first) output("main:12 > output:4 > MPI_Allgather", 2 * between_ns);
  }
  ASSERT_EQ(end(), 1'100U);
  for (const bool named : {false, true}) {
    if (named) kept = store.steps(chosen_rules(*store.saved(), {"cfl"}).at(0));
    for (std::size_t n = 2; n <= 1'100; ++n)
      EXPECT_EQ(step(n).duration_ns > 12 * kMilli, n % 25 == 0) << n;
  }
}

INSTANTIATE_TEST_SUITE_P(Steps, OutputBesideTheSum,
                         testing::Combine(testing::Values(1, 3), testing::Bool(),
                                          testing::Values(10 * kMicro, 4 * kMilli)));

// From step 40 on, a further sum comes in the midst of the work.
TEST_F(StepsTest, ADelayAfterALaterSumMovesNoBorder) {
  const auto delay_ns = [](std::size_t n) { return n >= 50 && n % 10 == 0 ? 15 * kMilli : 0; };
  for (std::size_t n = 1; n <= 120; ++n) {
    if (n >= 40) call("main:7 > averages:4 > MPI_Allreduce", 9 * kMilli);
    n < 20 ? walk(kCfl, run_of("dynamics", 15 * kMilli))
           : call(kCfl, (n < 40 ? 15 : 6) * kMilli + delay_ns(n));
  }
  ASSERT_EQ(end(), 120U);
  for (std::size_t n = 45; n < 120; ++n)
    EXPECT_NEAR(step(n).duration_ns, 15 * kMilli + delay_ns(n), 2 * kMilli) << n;
}

class DelaysAroundAMark : public StepsTest {
 protected:
  // All ranks end step 80 with means, and rank 1 then reads the forcing, in one run of one op.
  void take_steps(Nanos means_ns, Nanos forcing_ns) {
    const Markers all{NodeSet::of_range({}, NodeId{3}), all.ranks};
    store.add_facts(std::string(kFactsLog), encode_facts({.markers = {all}}));
    for (std::uint64_t n = 1; n <= 100; ++n) {
      const Generation at{n};
      MarkedStep marked{at, now_ns + (n == 81 ? means_ns : 0), 0, Label("world"), at, at};
      const Link run = run_of("physics", 8 * kMilli + means_ns + forcing_ns, 1);
      Cause common = excess_in(run, 8 * kMilli, CauseScope::all);
      common.duration_ns -= forcing_ns;
      n == 81 ? walk(kCfl, run, {excess_in(run, common.duration_ns), common})
              : call(kCfl, 8 * kMilli);
      marked.end_ns = now_ns + (n == 80 ? means_ns : 0);
      marked.ranks = 4;
      store.add_facts(all.log(), encode_marked_steps({&marked, 1}));
    }
    ASSERT_EQ(end(), 100U);
  }
};

TEST_F(DelaysAroundAMark, AreEachTheirOwnStepsCause) {
  take_steps(20 * kMilli, 80 * kMilli);
  for (const std::size_t n : {80, 81}) {
    EXPECT_EQ(step(n).cause.value().scope, n == 80 ? CauseScope::all : CauseScope::node);
    EXPECT_NEAR(step(n).cause.value().excess_ns(), (n == 80 ? 20 : 80) * kMilli, kMilli);
    EXPECT_TRUE(step(n).other_causes.empty());
  }
}

TEST_F(DelaysAroundAMark, AreUnknownIfEitherFitsEachSide) {
  take_steps(40 * kMilli, 42 * kMilli);
  for (const std::size_t n : {80, 81}) {
    EXPECT_EQ(step(n).cause.value().kind, CauseKind::unknown);
    EXPECT_TRUE(step(n).other_causes.empty());
  }
}

TEST_F(StepsTest, ALongTimeInsideACallIsNoWorkOfAllRanks) {
  for (int n = 1; n <= 100; ++n)
    n == 60 ? walk(kCfl, run_of("MPI_Wait in halo:4", 30 * kMilli)) : call(kCfl, kMilli);
  ASSERT_EQ(end(), 100U);
  EXPECT_EQ(step(60).cause.value().kind, CauseKind::unknown);
}

TEST_F(StepsTest, AllRanksDidAlikeInARareLoopOnlyIfItsRowsShowThat) {
  constexpr Nanos kRoundNs = 600 * kMicro;
  for (int n = 1; n <= 400; ++n) {
    call(kCfl, 5 * kMilli);
    for (int field = 0; n % 100 == 50 && field < 80; ++field) {
      // Rank 1 alone, all alike, and then one whose neighbours wait for it before the last op.
      row("main:12 > diagnose:4 > MPI_Allreduce", kRoundNs, NodeId{1},
          n < 200 ? kRoundNs - kMicro : kMicro, n == 50 ? kRoundNs - 2 * kMicro : kMicro);
    }
  }
  ASSERT_EQ(end(), 400U);
  EXPECT_TRUE(step(50).cause.value().charged_to_node());
  EXPECT_EQ(step(50).cause.value().node, NodeId{1});
  EXPECT_EQ(step(150).cause.value().scope, CauseScope::all);
  EXPECT_EQ(step(250).cause.value().kind, CauseKind::unknown);
}

// In most rounds rank 0 gets the core only after rank 1's work, and so arrives just after it.
TEST_F(StepsTest, OneRanksWorkInARareLoopOnASharedCoreIsNotThatOfAll) {
  constexpr std::string_view kSum = "main:12 > diagnose:4 > MPI_Allreduce";
  for (int n = 1; n <= 400; ++n) {
    call(kCfl, 5 * kMilli);
    const Nanos round_ns = n < 100 ? 100 * kMicro : 300 * kMicro;
    const Link work{NodeId{1}, Label("round"), OpId{}, round_ns};
    const Link wait{NodeId{0}, Label("MPI_Allreduce"), OpId{}, round_ns};
    for (int field = 0; n % 200 == 50 && field < 80; ++field) {
      if (n == 250 && field < 2) {
        walk(kSum, field == 0 ? work : wait);
      } else if (field % 5 < 2) {
        row(kSum, round_ns, work.node, round_ns - 5 * kMicro, round_ns - 10 * kMicro);
      } else {
        row(kSum, round_ns, wait.node, kMicro, 5 * kMicro);
      }
    }
  }
  ASSERT_EQ(end(), 400U);
  for (const std::size_t number : {50, 250}) {
    Nanos own_ns = 0;
    Nanos common_ns = 0;
    step(number).each_cause([&](const Cause& cause) {
      if (cause.scope == CauseScope::all) common_ns += cause.excess_ns();
      if (cause.charged_to_node() && cause.node == NodeId{1}) own_ns += cause.excess_ns();
    });
    const Nanos excess_ns = step(number).duration_ns - step(number).usual_ns.value();
    EXPECT_LT(common_ns, excess_ns / 20) << number;
    EXPECT_GT(own_ns, excess_ns / 3) << number;
  }
}

TEST_F(StepsTest, ARankThatIsSomewhatSlowInARareLoopOfAllHasItsOwnPart) {
  for (int n = 1; n <= 400; ++n) {
    call(kCfl, 5 * kMilli);
    for (int field = 0; n == 150 && field < 80; ++field) {
      row("main:12 > diagnose:4 > MPI_Allreduce", 600 * kMicro, NodeId{1}, 599 * kMicro,
          100 * kMicro);
    }
  }
  ASSERT_EQ(end(), 400U);
  EXPECT_EQ(step(150).cause.value().scope, CauseScope::all);
  ASSERT_EQ(step(150).other_causes.size(), 1U);
  const Cause own = step(150).other_causes[0];
  EXPECT_TRUE(own.charged_to_node() && own.node == NodeId{1});
  EXPECT_NEAR(own.excess_ns(), 8 * kMilli, kMilli);
}

}  // namespace
}  // namespace lastin::agent
