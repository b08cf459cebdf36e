// The phases of simulated jobs.
#include "query/job_profile.h"

#include <gmock/gmock.h>

#include "query/simulated_store.h"

namespace lastin::query {
namespace {

using mpi_sim::Verb;

constexpr Nanos kPhaseDelayNs = 800 * kMilli;
constexpr Nanos kInitNs = 50 * kMilli;  // Simulated agents start so long before their ranks.

// One call of set-up, and 100 steps of 2 ms. Rank 0 is late for one call.
std::vector<Json> phases_of(Verb set_up_ends_in, std::uint32_t late_call, bool marked = false) {
  mpi_sim::Scenario scenario{
      .ranks_per_host = 2,
      .prologue = {{set_up_ends_in, kMilli, 0, 0, "read_grid"}},
      .step = {{Verb::sendrecv, kMilli / 2, 0, 1, "east"},
               {Verb::sendrecv, kMilli / 2, 0, 1, "north"},
               {Verb::allreduce, kMilli, 0, 1, "solve"}},
      .steps = 100,
      .delays = {{late_call, 0, mpi_sim::DelayKind::extra_work, kPhaseDelayNs}}};
  // With no collective, each step is just one generation, of the marks.
  if (marked) scenario.step.back().verb = Verb::sendrecv;
  for (std::uint32_t step = 0; marked && step < scenario.steps; ++step)
    scenario.marks.insert({1 + 3 * step, {step + 1}});
  // The scripted probe has no MPI_Init. Its first item is the making of the world.
  const auto leave_init = [](std::uint32_t /*rank*/, timeline::Segment& segment) {
    segment.lifetime.began_ticks = segment.arrivals.at(0).ticks;
  };
  SimulatedStore store;
  Reader& reader = store.record(mpi_sim::Execution(scenario), "model", {.on_written = leave_init});
  return job_profile(open_barrier(reader, "", kStep)).items;
}

void expect_delay_in(const std::vector<Json>& phases, std::size_t late) {
  EXPECT_NEAR(phases.at(1)["duration_ns"], kInitNs + (late == 1 ? kPhaseDelayNs : 0), 20 * kMilli);
  EXPECT_NEAR(phases.at(2)["duration_ns"], 210 * kMilli + (late == 2 ? kPhaseDelayNs : 0),
              20 * kMilli);
  Nanos sum_ns = 0;
  for (const Json& phase : phases)
    sum_ns += phase["duration_ns"].is_null() ? 0 : phase["duration_ns"].get<Nanos>();
  EXPECT_EQ(sum_ns, phases[0]["elapsed_ns"]);
}

TEST(JobProfile, SetUpIsNoPartOfTheStepsWhicheverCallEndsIt) {
  for (const Verb verb : {Verb::allreduce, Verb::bcast}) {
    const std::vector<Json> phases = phases_of(verb, 0);
    expect_delay_in(phases, 1);
    EXPECT_THAT(phases[1]["op"].dump(), testing::HasSubstr("read_grid"));
    EXPECT_THAT(phases[2]["op"].dump(), testing::HasSubstr("solve"));
  }
}

TEST(JobProfile, ADelayOfTheLoopsOwnOpStaysInTheFirstStep) {
  expect_delay_in(phases_of(Verb::bcast, 2), 2);
}

TEST(JobProfile, AllThatFollowsTheFirstMarkIsInTheSteps) {
  expect_delay_in(phases_of(Verb::allreduce, 1, true), 2);
}

}  // namespace
}  // namespace lastin::query
