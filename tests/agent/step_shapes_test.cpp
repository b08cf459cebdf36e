// Generated programs of one shape each, whose steps are held against what they were made to do.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "mpi_sim/job.h"
#include "mpi_sim/kept_run.h"
#include "store/log/summary.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

class StepShapes : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint32_t kSteps = 120;

  StepShapes() {
    scenario.ranks = 2U << pick(3);
    scenario.ranks_per_host = std::min(1U << pick(4), scenario.ranks);
    scenario.conditions.seed = GetParam();
    scenario.jitter = 0.02;
    scenario.prologue = {{Verb::allreduce, kMilli, 0, 1, "set_up"}};
  }

  std::uint32_t pick(std::uint32_t choices) {
    return static_cast<std::uint32_t>(random_.up_to(choices - 1));
  }
  std::uint32_t duplicate() {
    scenario.splits.emplace_back();
    const auto communicator = static_cast<std::uint32_t>(scenario.splits.size());
    scenario.prologue.insert(scenario.prologue.end() - 1, {Verb::split, kMicro, communicator});
    return communicator;
  }
  // Work, and the call that ends it.
  std::uint32_t part(const char* name, Nanos work_ns, Verb verb, std::uint32_t communicator = 0) {
    scenario.step.push_back({verb, work_ns, communicator, 1, name});
    return static_cast<std::uint32_t>(scenario.step.size() - 1);
  }
  void run(std::initializer_list<std::uint32_t> parts, std::uint32_t times = 1) {
    for (; times > 0; --times) scenario.order.insert(scenario.order.end(), parts);
  }
  [[nodiscard]] std::uint32_t next_call() const {
    return static_cast<std::uint32_t>(scenario.prologue.size() + scenario.order.size());
  }
  // These three are for the work that is run next.
  void more_work(Nanos work_ns) { scenario.common_ns[next_call()] += work_ns; }
  void delay(std::uint32_t rank, Nanos length_ns) {
    scenario.delays.push_back({next_call(), rank, DelayKind::extra_work, length_ns});
  }
  void mark(std::uint64_t step) { scenario.marks.emplace(next_call(), Mark{step}); }

  void record() {
    run_into(kept, scenario);
    steps = kept.steps().steps;
  }
  void record_to_a_last_sum() {
    run({part("finish", 20 * kMicro, Verb::allreduce)});
    record();
  }
  [[nodiscard]] const Record& step(std::uint32_t number) const { return steps.at(number - 1); }
  [[nodiscard]] std::string_view doubt(std::uint32_t number) const {
    return step(number).call.source();
  }

  // Of the ops that end at that part's call: one rank's, or with none what all ranks did.
  static Nanos charged_ns(const Record& step, std::string_view name,
                          std::optional<std::uint32_t> rank = {}) {
    Nanos sum_ns = 0;
    step.each_cause([&](const Cause& cause) {
      const std::string_view op = cause.op.name();
      const bool whose = rank ? cause.charged_to_node() && raw(cause.node) == *rank
                              : cause.scope == CauseScope::all;
      if (cause.kind == CauseKind::op && whose &&
          op.substr(0, op.find('(')).find(name) != std::string_view::npos)
        sum_ns += cause.excess_ns();
    });
    return sum_ns;
  }
  static std::string told(const Record& step) {
    std::string text = fmt::format("step {} took {} for {}", raw(step.generation), step.duration_ns,
                                   step.usual_ns.value_or(0));
    step.each_cause([&](const Cause& cause) {
      text += fmt::format("\n{} of kind {}, scope {}, on rank {}: {}", cause.op.name(),
                          raw(cause.kind), raw(cause.scope), raw(cause.node), cause.excess_ns());
    });
    return text;
  }
  static void expect_charged(const Record& step, std::string_view name, Nanos true_ns,
                             std::optional<std::uint32_t> rank = {}) {
    EXPECT_LE(std::abs(charged_ns(step, name, rank) - true_ns), true_ns / 4) << told(step);
  }

  Scenario scenario;
  KeptRun kept;
  std::vector<Record> steps;

 private:
  sim::Random random_{sim::Random(GetParam()).fork("shape")};
};

TEST_P(StepShapes, AGridOfFourRanksHasOneCountOfSteps) {
  scenario.ranks = 4;
  scenario.ranks_per_host = 1U << pick(3);
  scenario.splits = {{.parts = 2}, {.parts = 2, .strided = true}};
  scenario.prologue = {{Verb::split, kMicro, 1}, {Verb::split, kMicro, 2}};
  const auto row = part("row", 4 * kMilli, Verb::allreduce, 1);
  const auto column = part("column", 3 * kMilli, Verb::allreduce, 2);
  const std::uint32_t late = 2 + pick(2);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    if (n == 51) delay(late, 40 * kMilli);
    scenario.marks.emplace(2 * n, Mark{n, true});
    run({row, column});
  }
  record();
  ASSERT_EQ(steps.size(), kSteps);
  expect_charged(step(50), "row", 40 * kMilli, late);
  EXPECT_LT(step(51).duration_ns, 10 * kMilli);
}

TEST_P(StepShapes, StepsThatAlternateAreEachHeldAgainstTheirOwnKind) {
  const std::uint32_t period = 2 + pick(2);
  const std::uint32_t stride = GetParam() % 3 * 300;  // Of its marks, if it has any.
  const bool own_op = pick(2) == 0;
  const std::uint32_t late = pick(scenario.ranks);
  const auto physics = part("physics", 5 * kMilli, Verb::sendrecv);
  const auto ice = part("ice", 15 * kMilli, Verb::sendrecv);
  const auto check = part("check", 2 * kMilli, Verb::allreduce);
  const auto is_late = [](std::uint32_t n) { return n > 40 && n % 7 == 0; };
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    if (stride > 0) mark(std::uint64_t{n} * stride);
    if (is_late(n)) delay(late, 10 * kMilli);
    run({physics});
    if (n % period != 0) own_op ? run({ice}) : more_work(15 * kMilli);
    run({check});
  }
  record_to_a_last_sum();
  ASSERT_EQ(steps.size(), kSteps);
  for (std::uint32_t n = 30; n <= kSteps; ++n) {
    EXPECT_EQ(is_slow(step(n)), is_late(n)) << told(step(n));
    if (is_late(n)) expect_charged(step(n), "physics", 10 * kMilli, late);
  }
}

TEST_P(StepShapes, PartsWithTwoPeriodsHideNoDelay) {
  const std::uint32_t late = pick(scenario.ranks);
  const Nanos radiation_ns = (8 + pick(2) * 40 + pick(8)) * kMilli;
  const auto physics = part("physics", 4 * kMilli, Verb::sendrecv);
  const auto ice = part("ice", 15 * kMilli, Verb::sendrecv);
  const auto radiation = part("radiation", radiation_ns, Verb::sendrecv);
  const auto check = part("check", 3 * kMilli, Verb::allreduce);
  const auto is_late = [](std::uint32_t n) { return n > 40 && n % 11 == 0; };
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    if (GetParam() % 2 == 0) mark(n);
    if (is_late(n)) delay(late, 6 * kMilli);
    run({physics});
    if (n % 2 == 0) run({ice});
    if (n % 3 == 0) run({radiation});
    run({check});
  }
  record_to_a_last_sum();
  for (std::uint32_t n = 41; n < kSteps; ++n) {
    expect_charged(step(n), "physics", is_late(n) ? 6 * kMilli : 0, late);
    if (radiation_ns < 20 * kMilli) {
      EXPECT_EQ(is_slow(step(n)), is_late(n)) << told(step(n));
    } else if (n % 6 == 0) {
      expect_charged(step(n), "radiation", radiation_ns);
    }
  }
}

TEST_P(StepShapes, ARankThatIsLateInEverySecondStepMakesNoKindOfStep) {
  const auto check = part("check", 5 * kMilli, Verb::allreduce);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    if (n % 2 == 0) delay(1, 10 * kMilli);
    run({check});
  }
  record_to_a_last_sum();
  for (std::uint32_t n = 70; n < kSteps; n += 2) expect_charged(step(n), "check", 10 * kMilli, 1);
}

TEST_P(StepShapes, FurtherTurnsOfALoopAreTheCauseWithAnyCollectivesOrNone) {
  const std::uint32_t communicator = GetParam() % 3 == 0 ? duplicate() : 0;
  const bool has_sum = GetParam() % 3 != 1;
  const std::uint32_t usual = 8 + pick(30);
  const std::uint32_t more = 30 + pick(3) * 100;
  const Nanos product_ns = (200 + pick(200)) * kMicro;
  const auto physics = part("physics", 20 * kMilli, Verb::sendrecv);
  const auto product = part("product", product_ns, Verb::sendrecv);
  const auto norm = part("norm", 10 * kMicro, Verb::allreduce, communicator);
  const auto check = part("check", 2 * kMilli, Verb::allreduce);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    mark(n);
    run({physics});
    const std::uint32_t turns = usual + (n % 10 == 0 ? more : 0);
    has_sum ? run({product, norm}, turns) : run({product}, turns);
    run({check});
  }
  record_to_a_last_sum();
  for (std::uint32_t n = 50; n < kSteps; n += 10) {
    expect_charged(step(n), "product", beyond_usual_ns(step(n)));
    EXPECT_LT(charged_ns(step(n), "norm"), more * product_ns / 8) << told(step(n));
  }
}

TEST_P(StepShapes, OneRanksSmallLossesAmongUnequalTilesAreNotThoseOfAll) {
  scenario.ranks = 4;
  scenario.ranks_per_host = 1U << pick(3);
  const auto physics = part("physics", 10 * kMilli, Verb::sendrecv);
  const auto tracer = part("tracer", 400 * kMicro, Verb::sendrecv);
  const auto check = part("check", 10 * kMicro, Verb::allreduce);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    run({physics});
    for (int i = 0; i < 10; ++i) {
      for (std::uint32_t rank = 1; rank < 4; ++rank)
        scenario.uneven_ns[{next_call(), rank}] = Nanos{rank} * 200 * kMicro;
      if (n == 100) delay(1, 1'000 * kMicro);
      run({tracer});
    }
    run({check});
  }
  record_to_a_last_sum();
  EXPECT_LT(charged_ns(step(100), "tracer"), 2 * kMilli) << told(step(100));
}

TEST_P(StepShapes, UnevenWorkBeforeEveryThirdMarkMakesNoKindOfTheOtherSteps) {
  scenario.ranks = 3;
  scenario.ranks_per_host = 1 + pick(3);
  const auto physics = part("physics", 10 * kMicro, Verb::sendrecv);
  const auto check = part("check", (5 + pick(5)) * kMilli, Verb::allreduce);
  const auto mixing = part("mixing", (5 + pick(5)) * kMilli, Verb::allreduce);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    if (n % 3 == 1 && n > 1) {
      more_work(6 * kMilli);
      delay(0, 13 * kMilli);
    }
    scenario.marks.emplace(next_call(), Mark{n, true});
    run({physics, check, mixing});
  }
  record_to_a_last_sum();
  for (std::uint32_t n = 20; n < kSteps; ++n)
    EXPECT_EQ(is_slow(step(n)), n % 3 == 0) << told(step(n));
}

TEST_P(StepShapes, FurtherTurnsOfAllAreNotThoseOfARankThatIsAlwaysLast) {
  const auto cycle = part("cycle", 500 * kMicro, Verb::sendrecv);
  const auto check = part("check", 6 * kMilli, Verb::allreduce);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    for (std::uint32_t turn = 0; turn < (n % 10 == 0 ? 16U : 10U); ++turn) {
      scenario.uneven_ns[{next_call(), 1}] = 20 * kMicro;
      run({cycle});
    }
    scenario.uneven_ns[{next_call(), 1}] = 2 * kMilli;
    run({check});
  }
  record_to_a_last_sum();
  expect_charged(step(100), "cycle", 3 * kMilli);
}

TEST_P(StepShapes, FurtherTurnsOfAllAreNotThoseOfARankThatIsLateBesides) {
  const std::uint32_t late = pick(scenario.ranks);
  const Nanos larger_tile_ns = GetParam() % 2 * 20 * kMicro;
  const auto cycle = part("cycle", 200 * kMicro, Verb::sendrecv);
  const auto check = part("check", 2 * kMilli, Verb::allreduce);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    for (std::uint32_t turn = 0; turn < (n % 30 == 0 ? 50U : 20U); ++turn) {
      scenario.uneven_ns[{next_call(), late}] = larger_tile_ns;
      run({cycle});
    }
    if (n % 30 == 0) delay(late, 6 * kMilli);
    run({check});
  }
  record_to_a_last_sum();
  for (const std::uint32_t n : {60, 90}) {
    expect_charged(step(n), "cycle", 6 * kMilli);
    expect_charged(step(n), "check", 6 * kMilli, late);
  }
}

TEST_P(StepShapes, LargerPiecesOfAnOutputAreARanksOwnOnlyIfItsPeersWereAsEver) {
  scenario.ranks_per_host = std::max(scenario.ranks_per_host, 2U);
  const std::uint32_t pieces = 500 + pick(500);
  const Nanos more_ns = (20 + pick(40)) * kMicro;
  const auto physics = part("physics", 3 * kMilli, Verb::sendrecv);
  const auto pack = part("pack", 5 * kMicro, Verb::post);
  const auto check = part("check", 10 * kMicro, Verb::allreduce);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    run({physics});
    for (std::uint32_t piece = 0; n % 10 == 0 && piece < pieces; ++piece) {
      if (n % 40 == 0) more_work(more_ns);
      run({pack});
    }
    run({check});
  }
  record_to_a_last_sum();
  for (const std::uint32_t n : {40, 80}) {
    for (std::uint32_t rank = 0; rank < scenario.ranks; ++rank)
      EXPECT_LT(charged_ns(step(n), "pack", rank), pieces * more_ns / 10) << told(step(n));
  }
}

TEST_P(StepShapes, AnExchangeWithFewerSidesTakesNoShareOfARanksDelay) {
  const std::uint32_t late = pick(scenario.ranks);
  const std::uint32_t fields = 5 + pick(4);
  const std::uint32_t odd_field = pick(fields - 1);
  const std::uint32_t sides = 4 + 2 * pick(3);
  const auto side = part("side", 3 * kMicro, Verb::sendrecv);
  const auto check = part("check", kMilli, Verb::allreduce);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    for (std::uint32_t field = 0; field < fields; ++field) {
      more_work(2 * kMilli);
      run({side}, field == odd_field ? sides / 2 : sides);
    }
    if (n % 30 == 0) delay(late, 3 * kMilli);
    run({check});
  }
  record_to_a_last_sum();
  for (const std::uint32_t n : {30, 60, 90}) {
    expect_charged(step(n), "check", 3 * kMilli, late);
    expect_charged(step(n), "side", 0);
  }
}

TEST_P(StepShapes, OutputBeforeTheNextMarkIsTheCauseHoweverOftenItComes) {
  const std::uint32_t period = 3 + GetParam() % 5;
  const auto physics = part("physics", kMilli, Verb::sendrecv);
  const auto check = part("check", 4 * kMilli, Verb::allreduce);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    const bool follows_output = n % period == 1 && n > 1;
    if (follows_output) more_work(10 * kMilli);
    scenario.marks.emplace(next_call(), Mark{n, follows_output});
    run({physics, check});
  }
  record_to_a_last_sum();
  for (std::uint32_t n = 10 * period; n < kSteps; n += period) {
    expect_charged(step(n), "physics", 10 * kMilli);
    expect_charged(step(n), "check", 0);
  }
}

TEST_P(StepShapes, ARestartFileOfAllIsNotPutOnTheRankThatWritesBeforeIt) {
  scenario.ranks = std::max(scenario.ranks, 4U);
  const std::uint32_t writer = pick(scenario.ranks);
  const auto gather = part("gather", 10 * kMicro, Verb::sendrecv);
  scenario.step[gather].apart = writer;
  const auto physics = part("physics", 3 * kMilli, Verb::sendrecv);
  const auto check = part("check", 3 * kMilli, Verb::allreduce);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    if (n % 10 == 0) {
      run({gather});
      scenario.uneven_ns[{next_call(), writer}] = 20 * kMilli;
    }
    if (n % 30 == 0 && n > 30) more_work(100 * kMilli);
    run({physics, check});
  }
  record_to_a_last_sum();
  for (const std::uint32_t n : {60, 90}) {
    expect_charged(step(n), "physics", 20 * kMilli, writer);
    expect_charged(step(n), "physics", 100 * kMilli);
  }
}

// Each rank leads the slow one by as much as the halos between them overlap their work.
TEST_P(StepShapes, RanksThatRunAheadOfTheMarksAreLateWithTheOthers) {
  scenario.ranks = 8;
  const std::uint32_t slow = pick(scenario.ranks);
  const auto outer = part("outer", 300 * kMicro, Verb::post);
  const auto inner = part("inner", 4 * kMilli, Verb::waitall);
  for (std::uint32_t n = 1; n <= 2 * kSteps; ++n) {
    mark(n);
    for (int half = 0; half < 2; ++half) {
      run({outer});
      scenario.uneven_ns[{next_call(), slow}] = 300 * kMicro;
      if (half == 0 && n % 20 == 0) more_work(2'200 * kMicro);
      if (half == 0 && n % 20 == 10) delay(slow, 2'200 * kMicro);
      run({inner});
    }
  }
  record();
  for (std::uint32_t n = 100; n < 2 * kSteps; n += 20) {
    expect_charged(step(n), "inner", 2'200 * kMicro);
    expect_charged(step(n + 10), "inner", 2'200 * kMicro, slow);
  }
}

TEST_P(StepShapes, ADelayOfANestsRanksIsNoSingleOnes) {
  scenario.ranks = 4;
  scenario.ranks_per_host = 4;
  scenario.splits = {{.parts = 2}};
  scenario.prologue = {{Verb::split, kMicro, 1}};
  const auto physics = part("physics", 7 * kMilli, Verb::allreduce, 1);
  const auto boundaries = part("boundaries", 10 * kMicro, Verb::sendrecv);
  scenario.step[boundaries].distance = 2;
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    for (const std::uint32_t rank : {0, 1}) {
      if (n % 20 == 2) delay(rank, 10 * kMilli);
    }
    run({physics});
    if (n % 4 == 0) run({boundaries});
  }
  record();
  steps = kept.steps(NodeSet::of_range(NodeId{0}, NodeId{1})).steps;
  for (const std::uint32_t n : {42, 62, 82}) expect_charged(step(n), "physics", 10 * kMilli);
}

TEST_P(StepShapes, OfTwoLoopsOnlyTheLongerIsNamed) {
  const std::array usual{5 + pick(60), 5 + pick(60)};
  const std::uint32_t longer = pick(2);
  const std::array loops{part("ice", 300 * kMicro, Verb::sendrecv),
                         part("surface", 300 * kMicro, Verb::sendrecv)};
  const auto check = part("check", 2 * kMilli, Verb::allreduce);
  const std::uint32_t more = 30 + pick(3) * 150;
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    mark(n);
    for (const std::uint32_t i : {0, 1})
      run({loops.at(i)}, usual.at(i) + (n % 10 == 0 && i == longer ? more : 0));
    run({check});
  }
  record_to_a_last_sum();
  for (std::uint32_t n = 50; n < kSteps; n += 10)
    EXPECT_EQ(charged_ns(step(n), longer == 0 ? "surface" : "ice"), 0) << told(step(n));
}

TEST_P(StepShapes, PeriodicWorkIsNotPutOnTheOtherOpsOfItsStep) {
  const auto physics = part("physics", 3 * kMilli, Verb::sendrecv);
  const auto radiation = part("radiation", 10 * kMilli, Verb::sendrecv);
  const auto cycle = part("cycle", 100 * kMicro, Verb::sendrecv);
  const auto diagnose = part("diagnose", kMilli, Verb::allreduce);
  const auto check = part("check", 3 * kMilli, Verb::allreduce);
  const std::uint32_t cycles = 10 + pick(50);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    mark(n);
    run({physics});
    if (n % 3 == 0) run({radiation});
    run({cycle}, cycles);
    if (n % 3 == 0) run({diagnose});
    run({check});
  }
  record_to_a_last_sum();
  for (std::uint32_t n = 30; n < kSteps; n += 3) {
    step(n).each_cause([&](const Cause& cause) {
      const bool is_true = cause.op.name().find("_radiation:") != std::string_view::npos;
      EXPECT_TRUE(is_true || cause.kind != CauseKind::op || cause.excess_ns() < 1'500 * kMicro)
          << told(step(n));
    });
  }
}

TEST_P(StepShapes, PeriodicWorkBeforeASolveIsNotTakenForTheStep) {
  const auto iteration = part("iteration", 200 * kMicro, Verb::allreduce);
  const auto check = part("check", 1'500 * kMicro, Verb::allreduce);
  const std::uint32_t every = 2 + pick(4);
  const std::uint32_t iterations = 8 + pick(10);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    if (n % every == 0) more_work(20 * kMilli);
    run({iteration}, iterations);
    run({check});
  }
  record();
  EXPECT_TRUE(steps.size() == kSteps || !doubt(2).empty()) << steps.size();
}

TEST_P(StepShapes, OneOfSeveralSolversIsNotTakenForTheStepsWithoutADoubt) {
  const auto ice = part("ice", 100 * kMicro, Verb::allreduce);
  const auto surface = part("surface", 600 * kMicro, Verb::allreduce);
  const auto physics = part("physics", 6 * kMilli, Verb::sendrecv);
  const auto tracer = part("tracer", 450 * kMicro, Verb::allreduce);
  const std::uint32_t iterations = 20 + pick(30);
  const std::uint32_t tracers = 2 + pick(6);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    run({ice}, iterations);
    run({surface}, 6 + n % 3);
    run({physics});
    run({tracer}, tracers);
  }
  GetParam() % 2 == 0 ? record() : record_to_a_last_sum();
  EXPECT_TRUE(steps.size() == kSteps || !doubt(2).empty()) << steps.size();
}

TEST_P(StepShapes, ASumInMidStepLosesNoStepWithoutADoubt) {
  const Nanos before_ns = GetParam() % 4 * 1'500 * kMicro + 10 * kMicro;
  const auto check = part("check", before_ns, Verb::allreduce);
  const auto physics = part("physics", 10 * kMilli - before_ns, Verb::sendrecv);
  run({check, physics}, kSteps);
  record();
  ASSERT_EQ(steps.size(), kSteps - 1);
  EXPECT_NE(doubt(kSteps - 1), "");
  EXPECT_EQ(doubt(60).empty(), before_ns < kMilli) << doubt(60);
}

TEST_P(StepShapes, ALastStepWithNoMessagesLeavesADoubt) {
  const Nanos half_ns = (2 + pick(5)) * kMilli;
  const auto check = part("check", 10 * kMicro, Verb::allreduce);
  const auto physics = part("physics", 2 * half_ns / 3, Verb::sendrecv);
  for (std::uint32_t n = 1; n <= kSteps; ++n) {
    run({check});
    n < kSteps ? run({physics}, 3) : more_work(2 * half_ns);
  }
  record_to_a_last_sum();
  ASSERT_EQ(steps.size(), kSteps - 1);
  EXPECT_TRUE(doubt(kSteps - 1).ends_with("sent no messages"));
  EXPECT_FALSE(doubt(kSteps - 2).ends_with("sent no messages"));
}

TEST(NamedSteps, OfARareCallOutlastTheBudgetThatOthersUseUp) {
  constexpr std::uint32_t kTurns = 1'300;
  Scenario scenario{.ranks_per_host = 2,
                    .step = {{Verb::sendrecv, 120 * kMicro, 0, 1, "field"},
                             {Verb::sendrecv, kMicro, 0, 1, "wait"},
                             {Verb::allreduce, kMicro}}};
  for (std::uint32_t n = 1; n <= kTurns; ++n) {
    scenario.order.insert(scenario.order.end(), 100, 0);
    scenario.order.push_back(1);
    if (n % 10 == 0) scenario.order.push_back(2);
  }
  KeptRun kept;
  run_into(kept, scenario);
  EXPECT_EQ(kept.steps(chosen_rules(*kept.saved(), {"wait"}).at(0)).steps.size(), kTurns);
}

INSTANTIATE_TEST_SUITE_P(Steps, StepShapes,
                         testing::Range<std::uint64_t>(0,
                                                       std::max<std::uint64_t>(seed_count(6), 3)));

}  // namespace
}  // namespace lastin::mpi_sim
