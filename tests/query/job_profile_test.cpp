// The phases of simulated jobs.
#include "query/commands/profile/job_profile.h"

#include <gmock/gmock.h>

#include "query/commands/experiment/experiment.h"
#include "query/commands/profile/profile.h"
#include "query/commands/top/top.h"
#include "query/simulated_store.h"
#include "query/steps/step_source.h"
#include "query/totals/at_time.h"

namespace lastin::query {
namespace {

using mpi_sim::Verb;

constexpr Nanos kPhaseDelayNs = 800 * kMilli;
constexpr Nanos kInitNs = 50 * kMilli;  // Simulated agents start so long before their ranks.

// The scripted probe has no MPI_Init. Its first item is the making of the world.
void leave_init(std::uint32_t /*rank*/, timeline::Segment& segment) {
  segment.lifetime.began_ticks = segment.arrivals.at(0).ticks;
}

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

TEST(JobProfile, WithNoStepsNothingIsCalledSetUpOrSteps) {
  for (const std::size_t sums : {0, 2}) {
    SimulatedStore store;
    Reader& reader = store.record(mpi_sim::Execution({.ranks_per_host = 2,
                                                      .prologue = std::vector<mpi_sim::Statement>(
                                                          sums, {Verb::allreduce, 100 * kMilli}),
                                                      .step = {{Verb::sendrecv, 2 * kMilli}},
                                                      .steps = 200}),
                                  "model", {.on_written = leave_init});
    const std::vector<Json> phases = job_profile(open_main_barrier(reader, "", "")).items;
    for (const Json& phase : std::span(phases).subspan(1))
      EXPECT_TRUE(phase["duration_ns"].is_null() && phase["op"].is_null()) << phase;
    EXPECT_GT(phases[0]["elapsed_ns"], 400 * kMilli);
  }
}

// After a set-up, a step of 2 ms for each of those numbers.
mpi_sim::Scenario marking(const std::vector<std::uint64_t>& numbers) {
  mpi_sim::Scenario scenario{.ranks_per_host = 2,
                             .prologue = {{Verb::allreduce, kPhaseDelayNs}},
                             .step = {{Verb::allreduce, 2 * kMilli}},
                             .steps = static_cast<std::uint32_t>(numbers.size())};
  for (std::uint32_t step = 0; step < scenario.steps; ++step)
    scenario.marks.insert({1 + step, {numbers[step]}});
  return scenario;
}

std::vector<std::uint64_t> numbers(std::uint64_t first, std::uint64_t last,
                                   std::uint64_t stride = 1) {
  std::vector<std::uint64_t> all{0};
  for (std::uint64_t number = first; number <= last; number += stride) all.push_back(number);
  return all;
}

TEST(JobProfile, ATimeInTheSetUpIsInNoStep) {
  SimulatedStore store;
  const Source steps =
      open_barrier(store.record(mpi_sim::Execution(marking(numbers(1, 50)))), "", kStep);
  EXPECT_THROW(generation_at(steps, kPhaseDelayNs / 2), BadInput);
  EXPECT_NEAR(raw(generation_at(steps, kInitNs + kPhaseDelayNs + 60 * kMilli)), 25, 15);
}

TEST(StepsOfAHalo, InARangeHoldNothingOfTheRestOfTheirGeneration) {
  mpi_sim::Scenario scenario{
      .ranks_per_host = 2,
      .step = {{Verb::sendrecv, 2 * kMilli}, {Verb::allreduce, kMicro}},
      .delays = {{4 * 101 + 89, 1, mpi_sim::DelayKind::extra_work, 100 * kMilli}}};
  for (int turn = 0; turn < 6; ++turn) {
    scenario.order.insert(scenario.order.end(), 100, 0);
    scenario.order.push_back(1);
  }
  SimulatedStore store;
  const Source steps =
      cut_steps(store.record(mpi_sim::Execution(scenario)), "", {"MPI_Sendrecv"}, {});
  for (const auto& [from, to] : {std::pair(411U, 430U), {390U, 410U}, {260U, 450U}, {480U, 495U}}) {
    const Range range{Generation{from}, Generation{to}};
    const Nanos delay_ns = from == 480 ? 100 * kMilli : 0;
    Nanos lost_ns = 0;
    for (const Json& rank : top({&steps, 1}, {.by = By::node, .range = range}).items)
      lost_ns += rank["lost_ns"].get<Nanos>();
    EXPECT_NEAR(lost_ns, delay_ns, 10 * kMilli) << from;
    const Nanos took_ns = (to - from + 1) * 2'070 * kMicro + delay_ns;
    EXPECT_NEAR(profile_by_op(steps, range).items.at(0)["elapsed_ns"], took_ns, 0.1 * took_ns)
        << from;
  }
}

TEST(RareOutput, OfManyPiecesCostsInItsOwnStepAlone) {
  constexpr std::uint32_t kPieces = 20'000;
  mpi_sim::Scenario scenario{.ranks_per_host = 2,
                             .step = {{Verb::sendrecv, 5 * kMilli},
                                      {Verb::bcast, 100, 0, 0, "write"},
                                      {Verb::allreduce, 3 * kMilli}}};
  for (int step = 1; step <= 1'000; ++step) {
    scenario.order.push_back(0);
    for (std::uint32_t piece = 0; step == 500 && piece < kPieces; ++piece) {
      scenario.uneven_ns[{scenario.calls(), 0}] = 10 * kMicro;
      scenario.order.push_back(1);
    }
    scenario.order.push_back(2);
  }
  SimulatedStore store;
  const Source steps = open_barrier(store.record(mpi_sim::Execution(scenario)), "", kStep);
  const Json worst = top({&steps, 1}, {.by = By::op}).items.at(0);
  EXPECT_NEAR(worst["lost_ns"], 220 * kMilli, 50 * kMilli) << worst;
  EXPECT_EQ(std::pair(worst["steps"], worst["first"]), std::pair(Json(1), Json(500))) << worst;
}

TEST(SkippedNumbers, AreNoStepsOfAComponent) {
  SimulatedStore store;
  Reader& reader = store.record(mpi_sim::Execution(marking(numbers(600, 30'000, 600))));
  EXPECT_EQ(profile_by_component(open_barrier(reader, "", kStep), {}).items.at(0)["steps"], 51);
}

TEST(SkippedNumbers, WereNotRunAgainByARestart) {
  SimulatedStore store;
  store.record(mpi_sim::Execution(marking(numbers(1, 100))), "job-1");
  Reader& reader = store.record(mpi_sim::Execution(marking(numbers(91, 200))), "job-2");
  const auto open = [&](const std::string& run) { return open_job_barrier(reader, run, ""); };
  for (const Json& job : experiment_runs(reader, "job-*", open).items)
    EXPECT_EQ(job["repeated"], job["last"] == 100 ? 11 : 0) << job;
}

}  // namespace
}  // namespace lastin::query
