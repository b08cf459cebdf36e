// Who is charged for an output of many short ops.
#include <gtest/gtest.h>

#include "mpi_sim/job.h"
#include "mpi_sim/judge.h"

namespace lastin::mpi_sim {
namespace {

// Each wait for the slow rank is too short to be followed, so the path hardly has that rank.
TEST(SeldomWork, IsChargedToItsSlowRankOnWhicheverHost) {
  constexpr std::uint32_t kStepsBefore = 60;
  constexpr std::uint32_t kOutputCalls = 1'000;
  constexpr std::uint32_t kOutputOps = 10;
  constexpr Nanos kMoreNs = 4 * kMicro;
  for (const auto& [slow, ranks_per_host] :
       {std::pair(3U, 32U), {12U, 32U}, {30U, 32U}, {3U, 8U}, {12U, 8U}, {30U, 8U}, {17U, 1U}}) {
    SCOPED_TRACE(ranks_per_host);
    Scenario scenario{.ranks = 32, .ranks_per_host = ranks_per_host};
    scenario.step = {{Verb::sendrecv, 4 * kMicro}, {Verb::allreduce, 2 * kMilli}};
    scenario.step.resize(2 + kOutputOps, {Verb::sendrecv, 4 * kMicro, 0, 1, "output"});
    const auto run_steps = [&](std::uint32_t steps) {
      while (steps-- > 0) scenario.order.insert(scenario.order.end(), {0, 1});
    };
    run_steps(kStepsBefore);
    for (std::uint32_t call = 0; call < kOutputCalls; ++call) {
      scenario.order.push_back(2 + call % kOutputOps);
      scenario.delays.push_back({2 * kStepsBefore + call, slow, DelayKind::extra_work, kMoreNs});
    }
    run_steps(10);
    const Execution execution(scenario);
    Ledger ledger;
    ASSERT_TRUE(Job(execution, ledger).finish());

    std::map<NodeId, Nanos> charged_ns;
    ledger.world().records.at(kStepsBefore).each_cause([&](const Cause& cause) {
      if (cause.charged_to_node()) charged_ns[cause.node] += cause.excess_ns();
    });
    EXPECT_NEAR(charged_ns[NodeId{slow}], kOutputCalls * kMoreNs, 500 * kMicro) << slow;
    EXPECT_EQ(charged_ns.size(), 1U) << slow;
  }
}

// Components of three ranks. Before some couplings the second writes ten fields, for which its rank
// 4 needs `more_ns` more. By rank, what that is charged in the barrier of a component, and in all.
std::pair<std::map<NodeId, Nanos>, Nanos> output_charges(std::uint32_t components,
                                                         std::uint32_t ranks_per_host,
                                                         std::uint32_t of, Nanos more_ns,
                                                         bool all_meet = false) {
  Scenario scenario{.ranks = 3 * components,
                    .ranks_per_host = ranks_per_host,
                    .splits = {{components}},
                    .prologue = {{Verb::split, kMilli, 1}},
                    .step = {{Verb::allreduce, 10 * kMilli, 1},
                             {Verb::sendrecv, 5 * kMicro, 0, 0, "output"},
                             {Verb::sendrecv, 5 * kMicro, 0, 3, "couple"},
                             {Verb::sendrecv, 5 * kMicro, 0, 4, "couple"},
                             {Verb::allreduce, 5 * kMicro}},
                    .jitter = 0.01,
                    .programs = components};
  for (int turn = 1; turn <= 60; ++turn) {
    scenario.order.insert(scenario.order.end(), 3, 0);
    for (int field = 0; turn > 20 && turn % 16 == 0 && field < 10; ++field) {
      scenario.order.push_back(1);
      for (const std::uint32_t rank : {3, 4, 5})
        scenario.uneven_ns[{scenario.calls() - 1, rank}] = 13 * kMilli + (rank == 4 ? more_ns : 0);
    }
    scenario.order.insert(scenario.order.end(), {2, 3});
    if (all_meet) scenario.order.push_back(4);
  }
  const Execution execution(scenario);
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger).finish());
  std::map<NodeId, Nanos> charged_ns;
  Nanos all_ns = 0;
  const BarrierId barrier{hash_name("world.split0.rank" + std::to_string(3 * of))};
  for (const Record& record : ledger.logs().at(barrier).records) {
    record.each_cause([&](const Cause& cause) {
      if (cause.kind != CauseKind::op || cause.excess_ns() < 5 * kMilli) return;
      all_ns += cause.excess_ns();
      if (cause.charged_to_node()) charged_ns[cause.node] += cause.excess_ns();
    });
  }
  return {charged_ns, all_ns};
}

TEST(SeldomWork, OfAWholeComponentIsNotHeldAgainstOtherComponents) {
  for (const std::uint32_t components : {2, 3}) {
    for (std::uint32_t of = 0; of < components; ++of) {
      for (const std::uint32_t ranks_per_host : {9, 2}) {
        SCOPED_TRACE(testing::Message() << components << ' ' << of << ' ' << ranks_per_host);
        const auto [charged_ns, all_ns] = output_charges(components, ranks_per_host, of, 0);
        EXPECT_EQ(charged_ns, (std::map<NodeId, Nanos>()));
        EXPECT_NEAR(all_ns, 260 * kMilli, 30 * kMilli);
        auto slow_ns = output_charges(components, ranks_per_host, of, 10 * kMilli).first;
        EXPECT_NEAR(slow_ns[NodeId{4}], 200 * kMilli, 30 * kMilli);
        EXPECT_EQ(slow_ns.size(), 1U);
      }
    }
  }
}

// Three rows run one program, and all write, in many short ops. Those of the second are slower.
TEST(SeldomWork, OfASlowRowIsHeldAgainstTheRowsThatRanItToo) {
  Scenario scenario{.ranks = 9,
                    .ranks_per_host = 3,
                    .splits = {{3}},
                    .prologue = {{Verb::split, kMilli, 1}},
                    .step = {{Verb::allreduce, 10 * kMilli, 1},
                             {Verb::sendrecv, 4 * kMicro, 0, 0, "output"},
                             {Verb::sendrecv, 5 * kMicro, 0, 3, "couple"},
                             {Verb::sendrecv, 5 * kMicro, 0, 4, "couple"}},
                    .jitter = 0.01};
  for (int step = 1; step <= 65; ++step) {
    scenario.order.push_back(0);
    for (int field = 0; step == 60 && field < 1'000; ++field) {
      scenario.order.push_back(1);
      for (const std::uint32_t rank : {3, 4, 5})
        scenario.uneven_ns[{scenario.calls() - 1, rank}] = 12 * kMicro;
    }
    scenario.order.insert(scenario.order.end(), {2, 3});
  }
  const Execution execution(scenario);
  Ledger ledger;
  ASSERT_TRUE(Job(execution, ledger).finish());
  Nanos charged_ns = 0;
  ledger.logs()
      .at(BarrierId{hash_name("world.split0.rank0")})
      .records.at(60)
      .each_cause([&](const Cause& cause) {
        if (cause.charged_to_node() && raw(cause.node) / 3 == 1) charged_ns += cause.excess_ns();
      });
  EXPECT_NEAR(charged_ns, 12 * kMilli, 2 * kMilli);
}

TEST(SeldomWork, OfAWholeComponentIsNoRanksThoughAllMeet) {
  for (const std::uint32_t ranks_per_host : {9, 3, 1}) {
    for (const std::uint32_t of : {0, 1, 2}) {
      SCOPED_TRACE(testing::Message() << ranks_per_host << " to a host, barrier " << of);
      EXPECT_EQ(output_charges(3, ranks_per_host, of, 0, true).first, (std::map<NodeId, Nanos>()));
      auto slow_ns = output_charges(3, ranks_per_host, of, 10 * kMilli, true).first;
      EXPECT_NEAR(slow_ns[NodeId{4}], 200 * kMilli, 30 * kMilli);
      EXPECT_EQ(slow_ns.size(), 1U);
    }
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
