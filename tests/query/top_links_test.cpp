// Rankings of simulated jobs that have a slow link.
#include <gmock/gmock.h>

#include "query/commands/experiment/experiment_sums.h"
#include "query/commands/profile/profile.h"
#include "query/commands/top/top.h"
#include "query/simulated_store.h"

namespace lastin::query {
namespace {

// A ring of six hosts, of which the third is slow. Its steps fill more than a summary's block.
mpi_sim::Scenario ring_with_slow_host(std::uint32_t first_step, bool inbound) {
  using mpi_sim::Verb;
  return {.ranks = 6,
          .step = {{.verb = Verb::sendrecv, .work_ns = 10 * kMilli, .bytes = 1 << 18},
                   {Verb::allreduce, 100 * kMicro}},
          .steps = 1'200,
          .slow_host = {
              {.host = 2, .first_call = 2 * first_step, .ns_per_byte = 100, .inbound = inbound}}};
}

constexpr Nanos kLostInAStepNs = Nanos{100} << 18;

TEST(TopLinks, ALinkThatIsSlowFromTheStartNamesItsHost) {
  SimulatedStore store;
  const auto sources =
      open_barriers(store.record(mpi_sim::Execution(ring_with_slow_host(0, true))), "", "");
  const Ranking links = top(sources, {.by = By::link});
  ASSERT_FALSE(links.items.empty());
  EXPECT_EQ(ranking_json(links)["shared_host"], "h2");
  const Json host = top(sources, {.by = By::host}).items.at(0);
  EXPECT_EQ(host["host"], "h2");
  EXPECT_EQ(host["pattern"], "always");
  EXPECT_EQ(host["worst"]["kind"], "message");
  EXPECT_NEAR(host["lost_ns"], 1'200 * kLostInAStepNs, 24 * kLostInAStepNs);
}

// Each step's message follows its sum, in a generation that lies mostly in the next step.
TEST(TopLinks, AMarkedRangeHoldsOnlyItsOwnSlowMessages) {
  using mpi_sim::Verb;
  mpi_sim::Scenario scenario = ring_with_slow_host(50, true);
  scenario.steps = 100;
  scenario.step = {{Verb::allreduce, 100 * kMilli},
                   {.verb = Verb::sendrecv, .work_ns = kMilli, .bytes = 1 << 18}};
  for (std::uint32_t step = 0; step < scenario.steps; ++step)
    scenario.marks.insert({2 * step, {step}});
  SimulatedStore store;
  const auto sources = open_barriers(store.record(mpi_sim::Execution(scenario)), "", "");
  for (const auto& [from, slow_steps] : {std::pair(46, 1), {60, 5}}) {
    Nanos lost_ns = 0;
    for (const Json& row : top(sources, {By::link, {Generation(from), Generation(from + 4)}}).items)
      lost_ns += row["lost_ns"].get<Nanos>();
    EXPECT_NEAR(lost_ns, slow_steps * kLostInAStepNs, 0.25 * kLostInAStepNs) << from;
  }
}

void expect_charged_its_cost(mpi_sim::Scenario scenario, const mpi_sim::SlowHost& fault) {
  const sim::SimTime healthy = mpi_sim::Execution(scenario).end();
  scenario.slow_host = fault;
  const mpi_sim::Execution slow(scenario);
  const Nanos lost_ns = slow.end() - healthy;
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(slow), "", "");
  for (const By by : {By::link, By::host}) {
    const Json row = top({&steps, 1}, {.by = by}).items.at(0);
    EXPECT_EQ(row["hosts"][0], "h" + std::to_string(fault.host));
    EXPECT_NEAR(row["lost_ns"].get<double>() / static_cast<double>(lost_ns), 1, 0.2) << row;
  }
}

TEST(TopLinks, ALinkInAComponentsShortIterationsIsChargedWhatItCost) {
  using mpi_sim::Verb;
  mpi_sim::Scenario scenario{.ranks = 12,
                             .splits = {{2}},
                             .prologue = {{Verb::split, kMicro, 1}},
                             .step = {{.verb = Verb::sendrecv,
                                       .work_ns = 50 * kMicro,
                                       .communicator = 1,
                                       .bytes = 1 << 16},
                                      {Verb::allreduce, 10 * kMicro, 1},
                                      {Verb::allreduce, kMilli, 1},
                                      {Verb::sendrecv, 10 * kMicro, 0, 6}},
                             .programs = 2};
  for (int step = 1; step <= 150; ++step) {
    for (int turn = 0; turn < 20; ++turn) scenario.order.insert(scenario.order.end(), {0, 1});
    scenario.order.insert(scenario.order.end(), {2, 3});
  }
  expect_charged_its_cost(scenario, {.host = 8, .ns_per_byte = 8, .inbound = false});
}

TEST(TopLinks, ASinglePairIsChargedToNeitherHost) {
  SimulatedStore store;
  const auto sources =
      open_barriers(store.record(mpi_sim::Execution(ring_with_slow_host(1'000, false))), "", "");
  const Ranking links = top(sources, {.by = By::link});
  ASSERT_EQ(links.items.size(), 1);
  EXPECT_EQ(links.shared_host, "");
  EXPECT_EQ(links.items[0]["first"], 1'001);
  EXPECT_NEAR(links.items[0]["lost_ns"], 200 * kLostInAStepNs, 4 * kLostInAStepNs);
  const Ranking hosts = top(sources, {.by = By::host});
  EXPECT_EQ(hosts.items.at(0)["hosts"], Json::array({"h2", "h3"}));
  EXPECT_THAT(top_text(hosts, By::host, "rank"), testing::HasSubstr("h2 or h3"));
  EXPECT_THAT(top(sources, {.by = By::link, .range = {{}, Generation{1'000}}}).items,
              testing::IsEmpty());
}

TEST(TopLinks, EachRankOfASlowHostIsChargedForMessagesAndNotForItsWork) {
  mpi_sim::Scenario ring = ring_with_slow_host(0, true);
  ring.ranks = 12;
  ring.ranks_per_host = 2;
  ring.steps = 300;
  ring.step[0].distance = 2;
  for (const std::uint32_t rank : {4, 5})
    ring.delays.push_back({40 + 4 * rank, rank, mpi_sim::DelayKind::extra_work, 5 * kMilli});
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(mpi_sim::Execution(ring)), "", "");
  std::vector<int> ranks;
  for (const Json& row : top({&steps, 1}, {.by = By::node}).items) {
    if (row["lost_ns"] < 25 * kLostInAStepNs) continue;
    ranks.push_back(row["node"]);
    EXPECT_EQ(row["worst"]["kind"], "message") << row;
    EXPECT_EQ(row["worst"]["node"], row["node"]) << row;
  }
  EXPECT_THAT(ranks, testing::UnorderedElementsAre(4, 5));
}

TEST(TopLinks, TheHubOfTwoSlowHostsIsNotAtFault) {
  RunInfo run{RunId{1}, "hub", 1, 3, {}, true};
  for (const std::uint32_t rank : {0, 1, 2})
    run.hosts.push_back(
        {"h" + std::to_string(rank), NodeSet::of_range(NodeId{rank}, NodeId{rank})});
  SimulatedStore store;
  Reader& reader = store.record(run, [](Shipper& shipper) {
    shipper.open(BarrierId{1}, {"world", NodeSet::of_range({}, NodeId{2})});
    for (std::uint32_t step = 0; step < 20; ++step) {
      const Cause cause{CauseKind::message, NodeId{1 + step / 10}, NodeId{0}, {}, 9 * kMilli};
      shipper.append(BarrierId{1},
                     {.generation = Generation{step}, .duration_ns = 10 * kMilli, .cause = cause});
    }
    shipper.close(BarrierId{1}, "");
  });
  const Ranking links = top(open_barriers(reader, "", "world"), {.by = By::link});
  EXPECT_EQ(links.shared_host, "");
  ASSERT_EQ(links.items.size(), 2);
  for (const Json& row : links.items) EXPECT_EQ(row["host"], row["hosts"][1]);
}

TEST(TopLinks, AddUpOverAChainOfJobs) {
  SimulatedStore store;
  mpi_sim::Scenario ring = ring_with_slow_host(100, false);
  ring.steps = 150;
  store.record(mpi_sim::Execution(ring));
  Reader& reader = store.record(mpi_sim::Execution(ring));
  const auto open = [&](const std::string& run) { return open_job_barrier(reader, run, ""); };
  const Experiment chain = open_experiment(reader, "model@*", open).value();
  for (const By by : {By::link, By::host}) {
    const Json row = experiment_top(chain, {.by = by}).items.at(0);
    EXPECT_EQ(row["hosts"], Json::array({"h2", "h3"}));
    EXPECT_EQ(Json({row["first"], row["last"], row["of_jobs"]}), Json({101, 300, 2}));
    EXPECT_NEAR(row["lost_ns"], 100 * kLostInAStepNs, 4 * kLostInAStepNs);
  }
}

}  // namespace
}  // namespace lastin::query
