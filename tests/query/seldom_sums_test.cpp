// The runs and times of causes, where a generation's are not simply a step's.
#include "query/commands/top/top.h"
#include "query/read/sweep.h"
#include "query/simulated_store.h"
#include "query/steps/step_source.h"

namespace lastin::query {
namespace {

using mpi_sim::Verb;

// Every 25th of 400 steps has a sum. Rank 1 needs 5 ms more in all from `slow_from` on.
mpi_sim::Scenario halos_with_few_sums(std::uint32_t slow_from) {
  mpi_sim::Scenario scenario{
      .ranks = 4,
      .ranks_per_host = 4,
      .step = {{Verb::sendrecv, 10 * kMilli, 0, 1, "halo"}, {Verb::allreduce, 10 * kMicro}},
      .jitter = 0.01};
  for (std::uint32_t step = 1; step <= 400; ++step) {
    if (step >= slow_from) scenario.uneven_ns[{scenario.order.size(), 1}] = 5 * kMilli;
    scenario.order.push_back(0);
    if (step % 25 == 0) scenario.order.push_back(1);
  }
  return scenario;
}

TEST(NamedSteps, EachCountsForARankThatIsSlowInIt) {
  SimulatedStore store;
  Reader& reader = store.record(mpi_sim::Execution(halos_with_few_sums(151)));
  const Source steps = cut_steps(reader, "", {"halo"}, std::nullopt);
  for (const By by : {By::node, By::host, By::op}) {
    const Json row = top({&steps, 1}, {.by = by}).items.at(0);
    EXPECT_NEAR(row["steps"], 250, 20);
    EXPECT_NEAR(row["worst"]["excess_ns"], 5e6, 0.5e6);
  }
  const Json part =
      top({&steps, 1}, {.by = By::node, .range = {Generation{311}, Generation{340}}}).items.at(0);
  EXPECT_NEAR(part["steps"], 30, 3);
  EXPECT_NEAR(part["worst"]["excess_ns"], 5e6, 0.5e6);
}

// A step has ten sub-cycles, and every tenth a sum. Rank 1 is slow in 20 steps, and in two more.
TEST(NamedSteps, AreNotCountedForEachOfTheirSubCycles) {
  mpi_sim::Scenario scenario{.ranks = 4,
                             .ranks_per_host = 4,
                             .step = {{Verb::sendrecv, 3 * kMilli},
                                      {Verb::sendrecv, 2 * kMilli, 0, 1, "halo"},
                                      {Verb::allreduce, 10 * kMicro}},
                             .jitter = 0.01};
  for (std::uint32_t step = 1; step <= 200; ++step) {
    for (int turn = 0; turn < 10; ++turn) {
      if ((step > 100 && step <= 120) || (turn == 5 && step % 160 == 35))
        scenario.uneven_ns[{scenario.order.size(), 1}] = 5 * kMilli;
      scenario.order.push_back(0);
    }
    scenario.order.push_back(1);
    if (step % 10 == 0) scenario.order.push_back(2);
  }
  SimulatedStore store;
  const Source steps =
      cut_steps(store.record(mpi_sim::Execution(scenario)), "", {"halo"}, std::nullopt);
  EXPECT_NEAR(top({&steps, 1}, {.by = By::node}).items.at(0)["steps"], 22, 6);
}

// Every tenth step has 80 ms of output, and from step 300 on 130.
mpi_sim::Scenario growing_output(std::uint32_t fields, bool own_sum) {
  mpi_sim::Scenario scenario{.ranks = 4,
                             .ranks_per_host = 4,
                             .step = {{Verb::sendrecv, 7 * kMilli},
                                      {Verb::allreduce, 5 * kMilli},
                                      {Verb::sendrecv, 80 * kMilli / fields, 0, 1, "output"},
                                      {Verb::allreduce, 10 * kMicro}},
                             .jitter = 0.01};
  for (std::uint32_t step = 1; step <= 305; ++step) {
    scenario.marks.emplace(scenario.order.size(), mpi_sim::Mark{step});
    for (std::uint32_t field = 0; step % 10 == 0 && field < fields; ++field) {
      if (step >= 300) scenario.common_ns[scenario.order.size()] = 50 * kMilli / fields;
      scenario.order.push_back(2);
    }
    if (step % 10 == 0 && own_sum) scenario.order.push_back(3);
    scenario.order.insert(scenario.order.end(), {0, 1});
  }
  return scenario;
}

TEST(GrownOutput, HasEachOfItsRunsOnceInItsCause) {
  SimulatedStore store;
  for (const auto& [fields, own_sum] : {std::pair(10U, false), {1U, false}, {1U, true}}) {
    SCOPED_TRACE(testing::Message() << fields << ' ' << own_sum);
    const mpi_sim::Execution execution(growing_output(fields, own_sum));
    const Source steps = open_barrier(store.record(execution), "", kStep);
    const Span span{Generation{300}, Generation{301}};
    const Cause cause = nearest_saved(steps, span, Direction::forward).value().cause.value();
    EXPECT_NEAR(cause.excess_ns(), 126 * kMilli, 6 * kMilli);
    EXPECT_EQ(cause.typical_ns, 0);
    EXPECT_LE(cause.runs, fields);
  }
}

}  // namespace
}  // namespace lastin::query
