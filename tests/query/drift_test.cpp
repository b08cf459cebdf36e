// An op that becomes slower on all ranks is drift, though its generations have that as a cause.
#include "query/profile.h"
#include "query/simulated_store.h"
#include "query/step_source.h"
#include "query/top.h"

namespace lastin::query {
namespace {

TEST(Drift, OfAllRanksIsNotAlwaysSlow) {
  using mpi_sim::Verb;
  mpi_sim::Scenario scenario{.ranks_per_host = 2,
                             .step = {{Verb::sendrecv, 2 * kMilli}, {Verb::allreduce, kMilli}},
                             .steps = 1'800,
                             .jitter = 0.01};
  for (std::uint32_t step = 0; step < scenario.steps; ++step) {
    scenario.marks.insert({2 * step, {step + 1}});
    if (step > 1'000) scenario.common_ns[2 * step] = 6 * kMilli * (step - 1'000) / 800;
  }
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(mpi_sim::Execution(scenario)), "", "");
  const Json worst = top({&steps, 1}, {.by = By::op}).items.at(0);
  EXPECT_EQ(worst["pattern"], "drift");
  EXPECT_NEAR(worst["lost_ns"], 2.4e9, 0.2e9);
  EXPECT_GT(worst["drift_ns"], 1.8e9);
}

}  // namespace
}  // namespace lastin::query
