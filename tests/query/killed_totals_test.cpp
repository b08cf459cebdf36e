// What readers know of ranks' totals once a simulated job has been killed whole, or has lost a
// host.
#include <gtest/gtest.h>

#include "less_evidence/answers.h"
#include "less_evidence/memory_store.h"
#include "query/commands/profile/profile.h"
#include "query/totals/node_times.h"
#include "support/seeds.h"

namespace lastin::query {
namespace {

class KilledTotals : public testing::Test {
 protected:
  using SimTime = sim::SimTime;
  using Store = less_evidence::MemoryStore;

  // 400 ops a rank and no long one, so windows take two minutes from the fifth on. Each rank works
  // for another share of the time, and the shares change as the run goes.
  static mpi_sim::Scenario model(Nanos length_ns, std::uint32_t ranks = 24,
                                 Nanos op_ns = 50 * kMilli) {
    mpi_sim::Scenario scenario{.ranks = ranks, .ranks_per_host = ranks / 3};
    scenario.step.resize(400, {mpi_sim::Verb::allreduce, op_ns / 2});
    scenario.steps = static_cast<std::uint32_t>(length_ns / (400 * op_ns));
    scenario.noise_ns = [=](std::uint32_t call, std::uint32_t rank) {
      return op_ns / 2 * ((rank + call / 500) % ranks) / (ranks - 1);
    };
    return scenario;
  }

  // What the rank had done by then, in calls that it had left.
  static NodeTimes truth(const mpi_sim::Execution& execution, std::uint32_t rank, SimTime time) {
    NodeTimes times;
    SimTime left;
    for (std::uint32_t call = 0; call < execution.scenario().calls(); ++call) {
      const mpi_sim::Visit& visit = execution.visit(call, rank);
      if (visit.left > time) break;
      times.work_ns += static_cast<double>(visit.entered - left);
      times.wait_ns += static_cast<double>(visit.left - visit.entered);
      left = visit.left;
    }
    return times;
  }

  // Nothing has left the hosts of `ranks` since `end`. Gives how far their ops are known.
  static std::set<Nanos> expect_known(const mpi_sim::Execution& execution, const Store& store,
                                      SimTime end, const NodeSet& ranks) {
    SCOPED_TRACE(testing::Message() << "at " << end.ns / kMilli << " ms");
    const auto reader = store.reader();
    const RunTotals totals(less_evidence::Question{"world"}.open(*reader));
    const std::uint32_t all = execution.scenario().ranks;
    std::vector<NodeTimes> in_ops(all);
    totals.each_of_nodes({{0, INT64_MAX}}, [&](const TotalsWindow& window) {
      std::set<NodeId> seen;
      for (const OpTotals& row : window.rows) {
        in_ops[raw(row.node)].add(
            {static_cast<double>(row.work_ns), static_cast<double>(row.wait_ns), 0,
             seen.insert(row.node).second ? Period::of(window).length_ns() : 0});
      }
    });
    const std::vector<NodeTimes> sums = node_times(totals, all, {0, 2 * execution.end().ns});
    // For the op that was under way, and for rounding.
    const double slack_ns = 6 * static_cast<double>(execution.scenario().step[0].work_ns) +
                            static_cast<double>(end.ns) / 20'000;
    std::set<Nanos> ends_s;
    for (const NodeId rank : ranks.nodes()) {
      ends_s.insert(in_ops[raw(rank)].covered_ns / kSecond);
      for (const auto& [known, limit_ns] :
           {std::pair(sums[raw(rank)], 5 * kSecond), std::pair(in_ops[raw(rank)], 60 * kSecond)}) {
        EXPECT_GE(known.covered_ns, end.ns - limit_ns) << "rank " << raw(rank);
        const NodeTimes real = truth(execution, raw(rank), {known.covered_ns});
        EXPECT_NEAR(known.work_ns, real.work_ns, slack_ns) << "rank " << raw(rank);
        EXPECT_NEAR(known.wait_ns, real.wait_ns, slack_ns) << "rank " << raw(rank);
      }
    }
    return ends_s;
  }

  static void expect_known_after_kills(const mpi_sim::Scenario& scenario, const Store& store,
                                       Nanos from_ns, Nanos every_ns) {
    const mpi_sim::Execution execution(scenario);
    const NodeSet all = NodeSet::of_range({}, NodeId{scenario.ranks - 1});
    for (SimTime kill{from_ns}; kill < store.end && !HasFailure();
         kill = kill + (sanitized() ? 11 : 1) * every_ns) {
      // Ops that end at different times would make some ranks look slower than others.
      EXPECT_EQ(expect_known(execution, store.until(kill, kAbandoned), kill, all).size(), 1U);
    }
  }
};

TEST_F(KilledTotals, AKillAtAnyTimeCostsSecondsOfSumsAndUnderAMinuteOfOps) {
  const mpi_sim::Scenario scenario = model(400 * kSecond);
  const Store store = Store::of(scenario);
  expect_known_after_kills(scenario, store, 3'100 * kMilli, 1'700 * kMilli);

  // A run that ends keeps none.
  const auto reader = store.reader();
  EXPECT_TRUE(reader->interim(reader->totals(store.run.info.id).whole().at(0).log).empty());
}

TEST_F(KilledTotals, SoItDoesLateInANight) {
  const Nanos night_ns = (sanitized() ? 1 : 6) * 3'600 * kSecond;
  mpi_sim::Scenario scenario = model(night_ns, 12, 500 * kMilli);
  scenario.ranks_per_host = scenario.ranks;
  expect_known_after_kills(scenario, Store::of(scenario), night_ns - 400 * kSecond, 9'700 * kMilli);
}

TEST_F(KilledTotals, AndAfterAgentsHaveBeenReplaced) {
  const mpi_sim::Scenario scenario = model(400 * kSecond);
  for (const auto& [agent, at_s] : {std::pair(0U, 304), std::pair(8U, 320)}) {
    const Store store = Store::of(scenario, {.kills = {{NodeId{agent}, {at_s * kSecond}}}});
    expect_known_after_kills(scenario, store, (at_s + 13) * kSecond, 3'700 * kMilli);
  }
}

TEST_F(KilledTotals, ALostHostsStayKnownWhileTheOthersGoOn) {
  mpi_sim::Scenario scenario = model(420 * kSecond);
  for (const Nanos lost_s : {303, 355}) {
    const SimTime lost{lost_s * kSecond};
    scenario.conditions.faults = {{sim::FaultKind::vanish, NodeId{16}, {}, lost, SimTime::never()}};
    const mpi_sim::Execution execution(scenario);
    const Store store = Store::of(scenario);
    expect_known(execution, store, lost, NodeSet::of_range(NodeId{16}, NodeId{23}));
    expect_known(execution, store, store.end, NodeSet::of_range({}, NodeId{15}));
  }
}

TEST_F(KilledTotals, ThoseThatWereNeverErasedOrAreDamagedChangeNoAnswer) {
  const Store whole = Store::of(model(400 * kSecond));
  Store stale = whole;
  std::erase_if(stale.interim, [](const auto& sent) { return sent.second.bytes.empty(); });
  ASSERT_FALSE(stale.interim.empty());
  stale.interim.emplace(stale.end, InterimPiece{1, "\5damaged"});
  const auto answer = [](const Store& store) {
    const auto reader = store.reader();
    return profile(less_evidence::Question{"world"}.open(*reader), By::node, {}).items;
  };
  EXPECT_EQ(answer(stale), answer(whole));
}

TEST_F(KilledTotals, AProfileCoversTheSavedGenerationsOfAKilledJob) {
  const mpi_sim::Scenario scenario = model(400 * kSecond);
  const mpi_sim::Execution execution(scenario);
  const SimTime kill{375 * kSecond};
  const Store store = Store::of(scenario).until(kill, kAbandoned);
  const auto reader = store.reader();
  const Source world = less_evidence::Question{"world"}.open(*reader);
  for (const Json& row : profile(world, By::node, {}).items) {
    EXPECT_GE(row["covered_ns"], kill.ns - 5 * kSecond);
    EXPECT_NEAR(row["work_ns"], truth(execution, row["node"], {row["covered_ns"]}).work_ns,
                200 * kMilli);
  }
}

}  // namespace
}  // namespace lastin::query
