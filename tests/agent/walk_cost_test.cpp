// What walks and surveys cost between hosts, in rounds and datagrams. Each round takes some rank's
// core, and so stalls the job. tests/e2e/test_mpi_cost.py counts a walk's instructions.
#include <set>

#include "agent/walk/crossing_rule.h"
#include "mpi_sim/halo_grid.h"
#include "mpi_sim/sound_job.h"

namespace lastin::mpi_sim {
namespace {

using timeline::mixed;

constexpr Nanos kRoundNs = 50 * kMicro;
// By then baselines are known.
constexpr SimTime kSteadyFrom{1'500 * kMilli};

// A tick on all cores every 4 ms, and on each an interrupt of up to 80 us every 10.
Scenario with_interrupts(const HaloGrid& grid, std::uint32_t ranks_per_host) {
  Scenario scenario = grid.scenario();
  scenario.ranks_per_host = ranks_per_host;
  scenario.jitter = 0.01;
  scenario.conditions.links.latency_ns = kRoundNs;
  scenario.noise_ns = [grid](std::uint32_t call, std::uint32_t rank) -> Nanos {
    if (!grid.ends_work(call)) return 0;
    const std::uint64_t random = mixed(mixed(call, 7), rank);
    return (call / HaloGrid::kCallsInAnExchange % 16 == 0 ? 40 * kMicro : 0) +
           (random % 40 == 0 ? static_cast<Nanos>(mixed(random, 1) % 80) * kMicro : 0);
  };
  return scenario;
}

// Counts from kSteadyFrom until shortly before the end, and judges every record.
struct CountedJob final : sim::Observer {
  explicit CountedJob(const Scenario& scenario)
      : execution(scenario), until(execution.end() - 100 * kMilli) {
    Job job(execution, ledger, {.observer = this});
    EXPECT_TRUE(job.finish());
    findings = judge(execution, job, ledger);
    EXPECT_THAT(findings.complaints, testing::IsEmpty());
  }
  void received(NodeId, NodeId, std::string_view, SimTime, SimTime now) override {
    if (now < kSteadyFrom || now >= until) return;
    ++datagrams;
    rounds.insert(now.ns / kRoundNs);
  }
  [[nodiscard]] double in_a_second(std::size_t count) const {
    return static_cast<double>(count) * kSecond / static_cast<double>(until - kSteadyFrom);
  }
  [[nodiscard]] const std::vector<Record>& records() const {
    return ledger.logs().at(BarrierId{hash_name("world")}).records;
  }

  Execution execution;
  SimTime until;
  Ledger ledger;
  Findings findings;
  std::size_t datagrams = 0;
  std::set<Nanos> rounds;  // In which any host heard something.
};

TEST(WalkCost, OfTwelveHostsAtFortySumsASecond) {
  const HaloGrid grid{.sums = 200};
  Scenario scenario = with_interrupts(grid, 2);
  for (std::uint32_t sum = 40; sum < grid.sums; sum += 9)
    scenario.delays.push_back({grid.call_of(sum, sum % 90), sum % 24, {}, 2 * kMilli});
  const CountedJob job(scenario);

  EXPECT_EQ(job.findings.named, scenario.delays.size());
  EXPECT_LT(job.in_a_second(job.rounds.size()), 62);
  EXPECT_LT(job.in_a_second(job.datagrams), 850);
}

// Much of each path is on ranks that were really late, so it must cross hosts all along.
TEST(WalkCost, OfTwelveNoisyHosts) {
  const HaloGrid grid{.sums = 80};
  Scenario scenario = with_interrupts(grid, 2);
  for (std::uint32_t call = 0; call < scenario.calls(); ++call) {
    for (std::uint32_t rank = 0; grid.ends_work(call) && rank < grid.ranks; ++rank) {
      const std::uint64_t random = mixed(mixed(call, 3), rank);
      if (random % 100 == 0)
        scenario.delays.push_back({call, rank, {}, static_cast<Nanos>(random % 997) * kMicro});
    }
  }
  const CountedJob job(scenario);

  EXPECT_LT(job.in_a_second(job.rounds.size()), 220);
  EXPECT_LT(job.in_a_second(job.datagrams), 2'700);
}

// Its neighbours wait for a twentieth of the time, which is no more than noise makes them.
TEST(WalkCost, LeavesNoRankUnchargedThatIsAlwaysALittleSlow) {
  constexpr std::uint32_t kSlow = 13;
  const HaloGrid grid{.halos = 40, .work_ns = 600 * kMicro, .sums = 100};
  Scenario scenario = with_interrupts(grid, 2);
  for (std::uint32_t call = 0; call < scenario.calls(); ++call) {
    if (grid.ends_work(call)) scenario.delays.push_back({call, kSlow, {}, 32 * kMicro});
  }
  const CountedJob job(scenario);

  const auto charges_it = [&](const Record& record) {
    return record.cause && record.cause->node == NodeId{kSlow} && record.cause->charged_to_node();
  };
  EXPECT_GT(std::ranges::count_if(std::span(job.records()).last(60), charges_it), 56);
}

TEST(WalkCost, OfASearchEndsUnlessMostPathsHaveASlowRank) {
  const auto searches_on = [](Nanos generation_ns, int found_one_in) {
    agent::SlowRankSearch search;
    agent::RunTime now;
    for (int walk = 0; now.ns < 4 * kSecond; ++walk, now = now + generation_ns)
      search.on_walked(now, generation_ns, walk % found_one_in == 0 ? generation_ns / 20 : 0);
    return search.rule_for(now).searches();
  };
  EXPECT_FALSE(searches_on(25 * kMilli, 8));
  EXPECT_TRUE(searches_on(25 * kMilli, 1));
  EXPECT_TRUE(searches_on(2 * kSecond, 1));
}

TEST(WalkCost, OfASurveyDoesNotGrowWithHosts) {
  const auto datagrams_for_a_delay = [](std::uint32_t hosts) {
    Scenario scenario{.ranks = 2 * hosts,
                      .ranks_per_host = 2,
                      .step = {{Verb::allreduce, 25 * kMilli}},
                      .steps = 120};
    const std::size_t without = CountedJob(scenario).datagrams;
    for (std::uint32_t call = 64; call < 100; call += 4) scenario.common_ns[call] = 5 * kMilli;
    const CountedJob job(scenario);
    for (const auto& [call, length_ns] : scenario.common_ns)
      EXPECT_EQ(job.records().at(call).cause.value().scope, CauseScope::all);
    return (job.datagrams - without) / scenario.common_ns.size();
  };
  EXPECT_LT(datagrams_for_a_delay(128), 180);
}

// Each host has a communicator, whose walks all cross a sum over the world that outlasts its last
// entry. In some of those a rank is stopped.
TEST(WalkCost, OfAHostDoesNotGrowWithOtherHostsCommunicators) {
  const auto datagrams_of_a_host = [](std::uint32_t hosts) {
    Scenario scenario{.ranks = 2 * hosts,
                      .ranks_per_host = 2,
                      .splits = {{hosts}},
                      .prologue = {{Verb::split, 10 * kMicro, 1}},
                      .step = {{Verb::allreduce, 50 * kMilli, 1}, {Verb::allreduce, 50 * kMilli}},
                      .steps = 26,
                      .fabric_ns = 1'500 * kMicro};
    for (std::uint32_t step = 16; step < 24; step += 2) {
      scenario.delays.push_back(
          {2 + 2 * step, 5 * step % scenario.ranks, DelayKind::stopped_entering, 20 * kMilli});
    }
    const CountedJob job(scenario);
    EXPECT_GE(job.findings.named, scenario.delays.size());
    EXPECT_EQ(job.findings.named, job.findings.held_up);
    const double each = job.in_a_second(job.datagrams) / hosts;
    RecordProperty(std::to_string(hosts), static_cast<int>(each));
    return each;
  };
  EXPECT_LT(datagrams_of_a_host(96), 1.5 * datagrams_of_a_host(24));
}

// For its instructions. Generations are so long that all are walked.
TEST(WalkCost, OfOneHost) {
  const HaloGrid grid{.halos = 110, .sums = 100};
  const CountedJob job(with_interrupts(grid, 24));
  ASSERT_EQ(job.records().size(), grid.sums);
  for (const Record& record : job.records()) EXPECT_FALSE(record.chains.empty());
}

}  // namespace
}  // namespace lastin::mpi_sim
