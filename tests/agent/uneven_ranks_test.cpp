// Who is charged when several ranks, a host or a whole model are slow.
#include <gtest/gtest.h>

#include "mpi_sim/judge.h"
#include "mpi_sim/kept_run.h"

namespace lastin::mpi_sim {
namespace {

// One record's causes, summed.
struct Charges {
  Charges(const Scenario& scenario, std::string_view barrier, std::size_t generation) {
    const Execution execution(scenario);
    Ledger ledger;
    EXPECT_TRUE(Job(execution, ledger).finish());
    const Ledger::Log& log = ledger.logs().at(BarrierId{hash_name(barrier)});
    log.records.at(generation).each_cause([&](const Cause& cause) {
      if (cause.kind == CauseKind::unknown) return void(unknown_ns += cause.excess_ns());
      (cause.charged_to_node() ? own_ns[raw(cause.node)] : common_ns) += cause.excess_ns();
      if (cause.typical_ns == 0) seldom_ns += cause.excess_ns();
      states.insert(cause.state);
    });
  }

  std::map<std::uint32_t, Nanos> own_ns;
  Nanos common_ns = 0;
  Nanos unknown_ns = 0;
  Nanos seldom_ns = 0;
  std::set<std::optional<ThreadState>> states;
};

TEST(UnevenRanks, ThatAreSlowAlikeDoNotHideEachOther) {
  for (const std::uint32_t ranks_per_host : {8U, 2U, 1U}) {
    Charges charged({.ranks = 8,
                     .ranks_per_host = ranks_per_host,
                     .step = {{Verb::allreduce, 5 * kMilli}},
                     .steps = 60,
                     .jitter = 0.01,
                     .common_ns = {{50, 30 * kMilli}},
                     .uneven_ns = {{{50, 4}, 6 * kMilli}, {{50, 5}, 6 * kMilli}}},
                    "world", 50);
    EXPECT_NEAR(charged.own_ns[4] + charged.own_ns[5], 6 * kMilli, 500 * kMicro) << ranks_per_host;
    EXPECT_NEAR(charged.common_ns, 30 * kMilli, 500 * kMicro) << ranks_per_host;
  }
}

// Rank 1 holds up its neighbours in each step, so rank 3 begins the next op before them.
TEST(UnevenRanks, AHeadStartOfOneIsNoExcessOfAnotherInAnOpsFirstRuns) {
  for (const std::uint32_t ranks_per_host : {4U, 2U, 1U}) {
    for (const Nanos head_start_ns : {0 * kMilli, 30 * kMilli, 150 * kMilli}) {
      SCOPED_TRACE(testing::Message() << ranks_per_host << " on a host, " << head_start_ns);
      Scenario scenario{.ranks = 4,
                        .ranks_per_host = ranks_per_host,
                        .step = {{Verb::sendrecv, 100 * kMilli}, {Verb::allreduce, 50 * kMilli}},
                        .steps = 8,
                        .jitter = 0.01,
                        .uneven_ns = {{{5, 2}, 100 * kMilli}}};
      for (std::uint32_t step = 0; step < scenario.steps; ++step)
        scenario.uneven_ns[{2 * step, 1}] = head_start_ns;
      EXPECT_NEAR(Charges(scenario, "world", 2).own_ns[2], 100 * kMilli, 5 * kMilli);
    }
  }
}

// Its one neighbour on the host is all that was spared.
TEST(UnevenRanks, OneIsHeldAgainstThoseOfAllHosts) {
  const Charges charged({.ranks = 8,
                         .ranks_per_host = 2,
                         .step = {{Verb::allreduce, 5 * kMilli}},
                         .steps = 60,
                         .jitter = 0.01,
                         .common_ns = {{50, 30 * kMilli}},
                         .uneven_ns = {{{50, 4}, kMilli}, {{50, 5}, -30 * kMilli}}},
                        "world", 50);
  EXPECT_TRUE(charged.own_ns.empty());
  EXPECT_NEAR(charged.common_ns, 31 * kMilli, 500 * kMicro);
}

TEST(UnevenRanks, CoresThatAllLostHideNoDelayOfOne) {
  for (const std::uint32_t ranks_per_host : {4U, 1U}) {
    Scenario scenario{.ranks = 4,
                      .ranks_per_host = ranks_per_host,
                      .step = {{Verb::allreduce, 5 * kMilli}},
                      .steps = 60,
                      .jitter = 0.01,
                      .uneven_ns = {{{50, 2}, 12 * kMilli}}};
    for (std::uint32_t rank = 0; rank < 4; ++rank)
      scenario.delays.push_back({50, rank, DelayKind::preempted_at_work, 12 * kMilli});
    Charges alone(scenario, "world", 50);
    EXPECT_NEAR(alone.own_ns[2], 24 * kMilli, kMilli) << ranks_per_host;

    scenario.uneven_ns.clear();
    scenario.common_ns[50] = 12 * kMilli;
    scenario.delays[2].length_ns = 50 * kMilli;
    scenario.delays[3].length_ns = 45 * kMilli;
    Charges alike(scenario, "world", 50);
    EXPECT_NEAR(alike.own_ns[2], 50 * kMilli, kMilli) << ranks_per_host;
    EXPECT_NEAR(alike.common_ns, 12 * kMilli, kMilli) << ranks_per_host;
  }
}

// Rank 1's earlier message comes while rank 0 waits for the next, and rank 0 is briefly stopped.
TEST(UnevenRanks, AWaitersBriefStopDoesNotHideTheMessageThatItAwaited) {
  Charges charged({.ranks = 2,
                   .ranks_per_host = 2,
                   .step = {{Verb::post, kMilli},
                            {Verb::reduce, 10 * kMicro},
                            {Verb::sendrecv, kMilli},
                            {Verb::waitall, 10 * kMicro},
                            {Verb::allreduce, kMilli}},
                   .steps = 60,
                   .jitter = 0.01,
                   .delays = {{252, 0, DelayKind::stopped_entering, 300 * kMicro}},
                   .uneven_ns = {{{250, 1}, 2 * kMilli},
                                 {{251, 1}, 3 * kMilli},
                                 {{252, 1}, 3 * kMilli},
                                 {{254, 0}, 15 * kMicro}}},
                  "world", 50);
  EXPECT_NEAR(charged.own_ns[1], 8 * kMilli, 500 * kMicro);
  EXPECT_LT(charged.unknown_ns, 100 * kMicro);
}

TEST(UnevenRanks, SeldomWorkOfManyShortRunsHasItsState) {
  using Case = std::tuple<DelayKind, Nanos, std::optional<ThreadState>>;
  for (const auto& [kind, run_ns, state] :
       {Case{DelayKind::extra_work, 200 * kMicro, ThreadState::running},
        Case{DelayKind::stopped_at_work, 600 * kMicro, ThreadState::blocked},
        Case{DelayKind::stopped_at_work, 200 * kMicro, std::nullopt}}) {
    Scenario scenario{.ranks = 4,
                      .ranks_per_host = 2,
                      .step = {{Verb::sendrecv, 10 * kMicro},
                               {Verb::sendrecv, 10 * kMicro},
                               {Verb::allreduce, 2 * kMilli}}};
    for (std::uint32_t step = 0; step < 120; ++step) {
      for (int run = 0; step == 100 && run < 100; ++run) {
        const auto call = static_cast<std::uint32_t>(scenario.order.size());
        for (std::uint32_t rank = 0; rank < 4; ++rank)
          scenario.delays.push_back({call, rank, kind, run_ns});
        scenario.order.push_back(0);
      }
      scenario.order.insert(scenario.order.end(), {1, 2});
    }
    const Charges charged(scenario, "world", 100);
    EXPECT_EQ(charged.states, std::set{state}) << run_ns;
  }
}

// Two members of an ensemble, of four ranks each. All of the second lose 30 ms in one step.
Scenario ensemble(std::uint32_t ranks_per_host) {
  Scenario scenario{.ranks = 8,
                    .ranks_per_host = ranks_per_host,
                    .splits = {{2}},
                    .prologue = {{Verb::split, kMilli, 1}},
                    .step = {{Verb::allreduce, 5 * kMilli, 1}},
                    .steps = 60,
                    .jitter = 0.01};
  for (const std::uint32_t rank : {4, 5, 6, 7}) scenario.uneven_ns[{51, rank}] = 30 * kMilli;
  return scenario;
}

TEST(UnevenRanks, ComponentsThatShareTheirCodeAreNotEachOthersPeers) {
  for (const std::uint32_t ranks_per_host : {8U, 2U}) {
    Scenario scenario = ensemble(ranks_per_host);
    scenario.uneven_ns[{51, 6}] += 10 * kMilli;
    Charges charged(scenario, "world.split0.rank4", 50);
    EXPECT_NEAR(charged.own_ns[6], 10 * kMilli, kMilli) << ranks_per_host;
    EXPECT_NEAR(charged.common_ns, 30 * kMilli, kMilli) << ranks_per_host;
  }
}

TEST(UnevenRanks, AComponentOnOneHostDoesNotHideThatItsHostIsSlow) {
  const Charges charged(ensemble(4), "world.split0.rank4", 50);
  EXPECT_EQ(charged.own_ns.size(), 1U);
  EXPECT_EQ(charged.common_ns, 0);
}

// Each of two models makes many short ops, sums by itself, and then they exchange. The second is
// usually the quicker.
constexpr std::uint32_t kShortOps = 40;
constexpr std::uint32_t kCallsOfACoupledStep = kShortOps + 2;
constexpr std::uint32_t kOddCall = 1 + 40 * kCallsOfACoupledStep;

Scenario coupled_models(std::uint32_t ranks_per_host) {
  Scenario scenario{.ranks = 4,
                    .ranks_per_host = ranks_per_host,
                    .splits = {{2}},
                    .prologue = {{Verb::split, kMilli, 1}},
                    .jitter = 0.01,
                    .programs = 2};
  scenario.step.assign(4, {Verb::reduce, 50 * kMicro, 1});
  scenario.step.push_back({Verb::allreduce, 20 * kMilli, 1});
  scenario.step.push_back({Verb::sendrecv, 100 * kMicro, 0, 2});
  for (std::uint32_t step = 0; step < 50; ++step) {
    for (std::uint32_t op = 0; op < kShortOps; ++op) scenario.order.push_back(op % 4);
    scenario.order.insert(scenario.order.end(), {4, 5});
  }
  for (std::uint32_t call = 1 + kShortOps; call < scenario.calls(); call += kCallsOfACoupledStep) {
    for (const std::uint32_t rank : {0, 1}) scenario.uneven_ns[{call, rank}] = 2 * kMilli;
  }
  return scenario;
}

TEST(UnevenRanks, AnotherModelsManyShortDelaysAreSummed) {
  for (const std::uint32_t ranks_per_host : {4U, 2U}) {
    Scenario scenario = coupled_models(ranks_per_host);
    for (std::uint32_t call = kOddCall; call < kOddCall + kShortOps; ++call)
      scenario.uneven_ns[{call, 3}] = 300 * kMicro;
    Charges charged(scenario, "world.split0.rank0", 41);
    EXPECT_NEAR(charged.own_ns[3], 10 * kMilli, 1'500 * kMicro) << ranks_per_host;
    EXPECT_EQ(charged.seldom_ns, 0) << ranks_per_host;
  }
}

// Its short ops vary so much that none of the slow runs is unusual.
TEST(UnevenRanks, AnotherModelsRegularOpsAreNotSeldomWork) {
  for (const std::uint32_t ranks_per_host : {4U, 2U}) {
    Scenario scenario = coupled_models(ranks_per_host);
    for (std::uint32_t call = 1; call < scenario.calls(); ++call) {
      if ((call - 1) % kCallsOfACoupledStep >= kShortOps) continue;
      const Nanos usual_ns = 100 * kMicro * (call % 5);
      scenario.common_ns[call] = usual_ns;
      if (call - kOddCall < kShortOps) scenario.uneven_ns[{call, 3}] = 500 * kMicro - usual_ns;
    }
    const Charges charged(scenario, "world.split0.rank0", 41);
    EXPECT_EQ(charged.seldom_ns, 0) << ranks_per_host;
    EXPECT_NEAR(charged.unknown_ns, 10 * kMilli, 1'500 * kMicro) << ranks_per_host;
  }
}

// Its ops have no baseline yet, and no peer.
TEST(UnevenRanks, ASteadyModelOfOneRankIsNoCause) {
  Scenario scenario{.ranks = 3,
                    .ranks_per_host = 3,
                    .splits = {{2}},
                    .prologue = {{Verb::split, kMilli, 1}},
                    .step = {{Verb::sendrecv, 5 * kMilli}, {Verb::allreduce, 10 * kMicro, 1}},
                    .steps = 12,
                    .programs = 2};
  for (std::uint32_t call = 1; call < scenario.calls(); call += 2)
    scenario.uneven_ns[{call, 2}] = 10 * kMilli;
  EXPECT_TRUE(Charges(scenario, "world.split0.rank0", 8).own_ns.empty());
  scenario.uneven_ns[{1 + 2 * 8, 2}] += 30 * kMilli;
  EXPECT_TRUE(Charges(scenario, "world.split0.rank0", 8).own_ns.contains(2));
}

// Rank 0 writes in every tenth step, and then tells the others. By the end that is usual for the
// op.
TEST(UnevenRanks, OneThatWritesAloneIsTheCauseOfItsStepsThroughout) {
  for (const std::uint32_t ranks_per_host : {4U, 1U}) {
    Scenario scenario{.ranks = 4,
                      .ranks_per_host = ranks_per_host,
                      .step = {{Verb::allreduce, 3 * kMilli},
                               {Verb::bcast, 10 * kMicro, 0, 0, "output"},
                               {Verb::allreduce, 10 * kMicro}},
                      .programs = 4};
    for (std::uint32_t step = 1; step <= 305; ++step) {
      scenario.marks.emplace(scenario.order.size(), Mark{step});
      scenario.order.push_back(0);
      if (step % 10 != 0) continue;
      scenario.uneven_ns[{scenario.order.size(), 0}] = 30 * kMilli;
      scenario.order.insert(scenario.order.end(), {1, 2});
    }
    const std::vector<Record> steps = steps_of(scenario).steps;
    const auto last = std::ranges::find(steps, Generation{300}, &Record::generation);
    ASSERT_TRUE(last != steps.end() && last->cause) << ranks_per_host;
    EXPECT_TRUE(last->cause->charged_to_node() && last->cause->node == NodeId{0}) << ranks_per_host;
    EXPECT_NEAR(last->cause->excess_ns(), 30 * kMilli, kMilli) << ranks_per_host;
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
