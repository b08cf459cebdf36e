// Work that takes what it always takes is no cause, and keeps its name and its time.
#include <gtest/gtest.h>

#include "mpi_sim/judge.h"
#include "mpi_sim/kept_run.h"
#include "sim/random.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

struct Recorded {
  explicit Recorded(const Scenario& scenario) : execution(scenario) {
    EXPECT_TRUE(Job(execution, ledger).finish());
  }

  // In a barrier's generations from `first` on.
  [[nodiscard]] Nanos excess_ns(auto wanted, std::uint64_t first = 0,
                                std::string_view barrier = "world") const {
    Nanos sum_ns = 0;
    for (const Record& record : ledger.logs().at(BarrierId{hash_name(barrier)}).records) {
      if (raw(record.generation) < first) continue;
      record.each_cause([&](const Cause& cause) {
        sum_ns += wanted(cause) ? record.stands_for * cause.excess_ns() : 0;
      });
    }
    return sum_ns;
  }
  // Of the ops that end there, and whose names have that `text`.
  [[nodiscard]] Nanos path_ns(std::string_view source, std::string_view text = {}) const {
    Nanos sum_ns = 0;
    for (const TotalsWindow& window : ledger.totals()) {
      if (!window.path) continue;
      for (const PathTotals& row : window.path->rows) {
        const Label& op = window.ops[row.op];
        if (window.path->kinds[row.op] == PathKind::op && op.source() == source &&
            op.name().find(text) != std::string_view::npos) {
          sum_ns += row.path_ns;
        }
      }
    }
    return sum_ns;
  }

  Execution execution;
  Ledger ledger;
};

bool is_any_op(const Cause& cause) { return cause.kind == CauseKind::op; }
bool is_of_all(const Cause& cause) { return is_any_op(cause) && !cause.charged_to_node(); }
auto is_op_of_rank(std::uint32_t rank) {
  return [rank](const Cause& cause) {
    return is_any_op(cause) && cause.charged_to_node() && cause.node == NodeId{rank};
  };
}

// A halo routine makes one call for each of its sides.
TEST(HealthyOps, OfASubCycleAndTheGapsOfItsHalosHaveOnlyTheirDelays) {
  for (std::uint64_t seed = 0; seed < seed_count(20); ++seed) {
    sim::Random random(seed);
    const auto sides = static_cast<std::uint32_t>(2 + random.up_to(24));
    const auto turns = static_cast<std::uint32_t>(4 + random.up_to(16));
    const Nanos work_ns = 300 * kMicro + Nanos(random.up_to(3 * kMilli));
    Scenario scenario{.ranks = 4,
                      .ranks_per_host = 1U << random.up_to(2),
                      .step = {{Verb::sendrecv, 3 * kMicro}, {Verb::allreduce, kMilli}},
                      .jitter = 0.01};
    for (std::uint32_t step = 0; step < 50; ++step) {
      for (std::uint32_t turn = 0; turn < turns; ++turn) {
        const auto call = static_cast<std::uint32_t>(scenario.order.size());
        scenario.common_ns[call] = work_ns + (step == 40 && turn == 2 ? 10 * kMilli : 0);
        if (step == 45 && turn == 2) scenario.uneven_ns[{call, 1}] = 20 * kMilli;
        scenario.order.insert(scenario.order.end(), sides, 0);
      }
      scenario.order.push_back(1);
    }
    const Recorded run(scenario);
    EXPECT_NEAR(run.excess_ns(is_of_all, 2), 10 * kMilli, kMilli) << seed;
    EXPECT_NEAR(run.excess_ns(is_op_of_rank(1), 2), 20 * kMilli, kMilli + work_ns) << seed;
  }
}

TEST(HealthyOps, DoNotIncludeWorkThatOnlySomeStepsHave) {
  for (const std::uint32_t every : {2, 4}) {
    Scenario scenario{.ranks = 4, .ranks_per_host = 4, .steps = 80, .jitter = 0.01};
    scenario.step = {{Verb::sendrecv, 10 * kMicro}, {Verb::allreduce, kMilli}};
    for (std::uint32_t step = 0; step < scenario.steps; ++step) {
      if (step % every == 0) scenario.common_ns[scenario.order.size() + 1] = 10 * kMilli;
      scenario.order.insert(scenario.order.end(), {0, 0, 0, 1});
    }
    EXPECT_NEAR(Recorded(scenario).excess_ns(is_of_all, 40), 400e6 / every, 5 * kMilli);
  }
}

TEST(HealthyOps, DoNotIncludeALongRunOutOfTurn) {
  Scenario scenario{.ranks = 4, .ranks_per_host = 4, .jitter = 0.01};
  scenario.step = {{Verb::sendrecv, 300 * kMicro}, {Verb::allreduce, kMilli}};
  for (std::uint32_t step = 0; step < 60; ++step) {
    for (std::uint32_t run = 0; run <= 10; ++run, scenario.order.push_back(0)) {
      if ((run > 0 && run % 5 == 0) || (step == 50 && run == 7))
        scenario.common_ns[scenario.order.size()] = 6 * kMilli;
    }
    scenario.order.push_back(1);
  }
  EXPECT_NEAR(Recorded(scenario).excess_ns(is_of_all, 10), 6 * kMilli, kMilli);
  const std::vector<Record> steps = steps_of(scenario).steps;
  const auto slowest = std::ranges::max_element(steps, {}, &Record::duration_ns);
  ASSERT_TRUE(slowest != steps.end() && slowest->cause);
  EXPECT_NEAR(slowest->cause->excess_ns(), 6 * kMilli, kMilli);
}

TEST(HealthyOps, DoNotIncludeThoseOfASlowRowOfAGrid) {
  Scenario scenario{.ranks = 4,
                    .ranks_per_host = 4,
                    .splits = {{2}},
                    .prologue = {{Verb::split, kMilli, 1}},
                    .step = {{Verb::sendrecv, 5 * kMilli}, {Verb::allreduce, 10 * kMicro, 1}},
                    .steps = 100,
                    .jitter = 0.01};
  for (std::uint32_t call = 1; call < scenario.calls(); call += 2) {
    for (const std::uint32_t rank : {2, 3}) scenario.uneven_ns[{call, rank}] = 2 * kMilli;
  }
  EXPECT_GT(Recorded(scenario).excess_ns(is_any_op, 50, "world.split0.rank2"), 50 * kMilli);
}

TEST(HealthyOps, BeforeAFewStagesAreNoSeldomWork) {
  for (const std::uint32_t stages : {3, 4}) {
    Scenario scenario{.ranks = 4, .ranks_per_host = 4, .jitter = 0.01};
    scenario.step = {{Verb::sendrecv, 4 * kMilli},
                     {Verb::sendrecv, 2 * kMilli},
                     {Verb::allreduce, 50 * kMicro},
                     {Verb::allreduce, kMilli}};
    for (int step = 0; step < 100; ++step) {
      scenario.order.push_back(0);
      for (std::uint32_t stage = 0; stage < stages; ++stage)
        scenario.order.insert(scenario.order.end(), {1, 2});
      scenario.order.push_back(3);
    }
    EXPECT_EQ(Recorded(scenario).excess_ns(is_any_op, 50), 0) << stages;
  }
}

// Radiation in each fourth step, and before it a broadcast in each tenth.
TEST(HealthyOps, AreNotChargedForThePeriodicWorkBeforeThem) {
  Scenario scenario{.ranks = 4, .ranks_per_host = 4, .jitter = 0.01};
  scenario.step = {{Verb::bcast, 5 * kMicro, 0, 0},
                   {Verb::sendrecv, 20 * kMilli},
                   {Verb::sendrecv, 500 * kMicro},
                   {Verb::allreduce, 5 * kMilli}};
  for (int step = 1; step <= 200; ++step) {
    if (step % 10 == 0) scenario.order.push_back(0);
    if (step % 4 == 0) scenario.order.push_back(1);
    scenario.order.insert(scenario.order.end(), {2, 3});
  }
  const auto is_radiation = [](const Cause& cause) { return cause.op.source() == "model.f90:2"; };
  EXPECT_NEAR(Recorded(scenario).excess_ns(is_radiation, 100), 25 * 20 * kMilli, 25 * kMilli);
}

TEST(HealthyOps, OfASolverKeepTheirTimeOnThePath) {
  Scenario scenario{.ranks = 4, .ranks_per_host = 4, .jitter = 0.01};
  scenario.step = {{Verb::sendrecv, 30 * kMilli},
                   {Verb::sendrecv, 800 * kMicro},
                   {Verb::allreduce, 20 * kMicro},
                   {Verb::allreduce, kMilli}};
  for (std::uint64_t step = 0; step < 40; ++step) {
    scenario.marks.emplace(scenario.order.size(), Mark{step});
    scenario.order.push_back(0);
    for (int turn = 0; turn < 12; ++turn) scenario.order.insert(scenario.order.end(), {1, 2});
    scenario.order.push_back(3);
  }
  EXPECT_NEAR(Recorded(scenario).path_ns("model.f90:2"), 40 * 12 * 800 * kMicro, 20 * kMilli);
}

TEST(HealthyOps, OfASolversFirstIterationStandInForNoOthers) {
  for (const std::uint32_t turns : {3, 6}) {
    Scenario scenario{.ranks = 4, .ranks_per_host = 4, .jitter = 0.01};
    scenario.step = {{Verb::allreduce, 200 * kMilli, 0, 1, "physics"},
                     {Verb::sendrecv, 400 * kMicro},
                     {Verb::allreduce, 200 * kMicro, 0, 1, "norm"}};
    for (int step = 0; step < 100; ++step) {
      scenario.order.push_back(0);
      for (std::uint32_t turn = 0; turn < turns; ++turn)
        scenario.order.insert(scenario.order.end(), {1, 2});
    }
    const Recorded run(scenario);
    EXPECT_NEAR(run.path_ns("model.f90:2", "physics"), 40 * kMilli, 2 * kMilli);
    EXPECT_NEAR(run.path_ns("model.f90:2", "norm"), (turns - 1) * 40 * kMilli, 5 * kMilli);
  }
}

// The second component is quicker, and waits at a coupling after every fourth step.
TEST(HealthyOps, AfterACouplingAreNoSeldomWorkOfTheRanksThatWaited) {
  for (const std::uint32_t ranks_per_host : {4U, 2U}) {
    Scenario scenario{.ranks = 4,
                      .ranks_per_host = ranks_per_host,
                      .splits = {{2}},
                      .prologue = {{Verb::split, kMilli, 1}},
                      .step = {{Verb::reduce, 15 * kMilli, 1},
                               {Verb::allreduce, 10 * kMicro, 1},
                               {Verb::post, 10 * kMicro, 0, 2},
                               {Verb::waitall, 10 * kMicro, 0, 2}},
                      .jitter = 0.01,
                      .programs = 2};
    for (int step = 1; step <= 200; ++step) {
      const auto call = static_cast<std::uint32_t>(1 + scenario.order.size());
      for (const std::uint32_t rank : {0, 1}) scenario.uneven_ns[{call, rank}] = 5 * kMilli;
      scenario.order.insert(scenario.order.end(), {0, 1});
      if (step % 4 == 0) scenario.order.insert(scenario.order.end(), {2, 3});
    }
    const auto is_of_a_waiter = [](const Cause& cause) {
      return is_any_op(cause) && cause.node >= NodeId{2};
    };
    EXPECT_LT(Recorded(scenario).excess_ns(is_of_a_waiter, 0, "world.split0.rank2"), 5 * kMilli);
  }
}

// The first component writes output so many steps before some couplings, and the second waits for
// that.
Scenario coupled_output(int steps_before) {
  Scenario scenario{.ranks = 4,
                    .ranks_per_host = 4,
                    .splits = {{2}},
                    .prologue = {{Verb::split, kMilli, 1}},
                    .step = {{Verb::reduce, 5 * kMilli, 1},
                             {Verb::allreduce, 2 * kMilli, 1},
                             {Verb::sendrecv, 10 * kMicro, 0, 2},
                             {Verb::allreduce, 10 * kMicro, 1}},
                    .jitter = 0.01,
                    .programs = 2};
  for (int step = 1; step <= 240; ++step) {
    scenario.order.insert(scenario.order.end(), {0, 1});
    if (step % 4 == 0) scenario.order.push_back(2);
    if (step % 48 != 48 - steps_before) continue;
    scenario.order.push_back(3);
    for (const std::uint32_t rank : {0, 1})
      scenario.uneven_ns[{scenario.calls() - 1, rank}] = 25 * kMilli;
  }
  return scenario;
}

bool is_unknown(const Cause& cause) { return cause.kind == CauseKind::unknown; }

TEST(CoupledOutput, EarlyInTheIntervalIsPutOnNoRankThatWaited) {
  const Recorded run(coupled_output(3));
  for (const std::uint32_t rank : {2, 3})
    EXPECT_LT(run.excess_ns(is_op_of_rank(rank), 0, "world.split0.rank2"), kMilli);
  const auto is_output = [](const Cause& cause) {
    return is_of_all(cause) && cause.op.name().find(function_of(4)) != std::string_view::npos;
  };
  RecordProperty("named_ms",
                 static_cast<int>(run.excess_ns(is_output, 0, "world.split0.rank2") / kMilli));
}

TEST(CoupledOutput, IsAllOfTheWaitThatItCauses) {
  const Recorded run(coupled_output(1));
  const auto is_output = [](const Cause& cause) {
    return is_of_all(cause) && cause.node < NodeId{2};
  };
  EXPECT_LT(run.excess_ns(is_unknown, 0, "world.split0.rank2"), kMilli);
  // No generation follows the last.
  EXPECT_NEAR(run.excess_ns(is_output, 0, "world.split0.rank2"), 4 * 25 * kMilli, 4 * kMilli);
}

TEST(BriefDelays, ThatRecurAreNoInterrupts) {
  for (const std::uint32_t ranks_per_host : {4U, 2U}) {
    Scenario scenario{.ranks = 4, .ranks_per_host = ranks_per_host, .steps = 6'000, .jitter = 0.01};
    scenario.step = {{Verb::sendrecv, 100 * kMicro}, {Verb::allreduce, 100 * kMicro}};
    for (std::uint32_t call = 10'000; call < scenario.calls(); ++call)
      scenario.uneven_ns[{call, 2}] = 50 * kMicro;
    scenario.uneven_ns[{8'001, 1}] = 50 * kMicro;
    const Recorded run(scenario);
    EXPECT_NEAR(run.excess_ns(is_op_of_rank(2)), 100 * kMilli, 10 * kMilli) << ranks_per_host;
    EXPECT_EQ(run.excess_ns(is_op_of_rank(1)), 0) << ranks_per_host;
  }
}

// Two members of an ensemble run one routine, each at its own pace, and each has one delay.
TEST(HealthyOps, AreHeldAgainstTheirOwnComponents) {
  for (const std::uint32_t ranks_per_host : {8U, 2U}) {
    Scenario scenario{.ranks = 8,
                      .ranks_per_host = ranks_per_host,
                      .splits = {{2}},
                      .prologue = {{Verb::split, kMilli, 1}},
                      .step = {{Verb::allreduce, 10 * kMilli, 1}},
                      .steps = 80,
                      .jitter = 0.01};
    for (std::uint32_t call = 1; call < scenario.calls(); ++call) {
      for (const std::uint32_t rank : {4, 5, 6, 7}) scenario.uneven_ns[{call, rank}] = 40 * kMilli;
    }
    for (const std::uint32_t rank : {1, 5}) scenario.uneven_ns[{60, rank}] += 15 * kMilli;
    const Recorded run(scenario);
    for (const auto& [barrier, rank] :
         {std::pair("world.split0.rank0", 1), {"world.split0.rank4", 5}}) {
      EXPECT_NEAR(run.excess_ns(is_any_op, 15, barrier), 15 * kMilli, kMilli) << barrier;
      EXPECT_NEAR(run.excess_ns(is_op_of_rank(rank), 15, barrier), 15 * kMilli, kMilli) << barrier;
    }
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
