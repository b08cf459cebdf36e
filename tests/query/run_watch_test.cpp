// What `watch` tells of simulated jobs that slow down.
#include "query/live/run_watch.h"

#include <gmock/gmock.h>

#include "query/commands/profile/profile.h"
#include "query/simulated_store.h"

namespace lastin::query {
namespace {

constexpr std::uint32_t kHealthySteps = 300;

// Steps of 50 ms.
mpi_sim::Scenario watched_ring(std::uint32_t ranks) {
  using mpi_sim::Verb;
  return {.ranks = ranks,
          .step = {{.verb = Verb::sendrecv, .work_ns = 50 * kMilli, .bytes = 1 << 18},
                   {Verb::allreduce, 100 * kMicro}},
          .steps = 2 * kHealthySteps};
}

void give_more_work(mpi_sim::Scenario& job, std::uint32_t rank, Nanos before_ns, Nanos after_ns) {
  for (std::uint32_t step = 0; step < job.steps; ++step) {
    if (const Nanos more_ns = step < kHealthySteps ? before_ns : after_ns; more_ns > 0)
      job.delays.push_back({2 * step, rank, mpi_sim::DelayKind::extra_work, more_ns});
  }
}

Json slowdown_of(const mpi_sim::Scenario& job) {
  SimulatedStore store;
  Reader& reader = store.record(mpi_sim::Execution(job));
  const auto open = [&] { return open_main_barrier(reader, "", ""); };
  return RunWatch(reader, reader.find_run("").info, {0, 25}, open).new_slowdown();
}

TEST(RunWatch, NamesTheRankThatChangedAndNotTheOneThatWasAlwaysSlow) {
  for (const bool all : {true, false}) {
    mpi_sim::Scenario job = watched_ring(4);
    const Nanos common_ns = all ? 40 * kMilli : 0;
    give_more_work(job, 0, 0, common_ns);
    give_more_work(job, 1, 0, all ? common_ns : 100 * kMilli);
    give_more_work(job, 2, 40 * kMilli, 40 * kMilli + common_ns);
    give_more_work(job, 3, 0, common_ns);
    const Json told = slowdown_of(job);
    ASSERT_FALSE(told.is_null());
    const Json& cause = told["cause"];
    EXPECT_EQ(cause.contains("node") ? cause["node"] : Json(), all ? Json() : Json(1)) << told;
    EXPECT_TRUE(!all || !cause.contains("host")) << told;
  }
}

TEST(RunWatch, NamesBothEndsOfALinkIfEitherMayBeAtFault) {
  mpi_sim::Scenario job = watched_ring(2);
  job.slow_host = {.host = 1, .first_call = 2 * kHealthySteps, .ns_per_byte = 200};
  EXPECT_THAT(text_of(slowdown_of(job)["text"]), testing::HasSubstr("due to host h0 or h1"));
}

TEST(RunWatch, TellsASlowdownOnceThoughItsLoopGetsAnotherName) {
  mpi_sim::Scenario job = watched_ring(2);
  give_more_work(job, 1, 0, 50 * kMilli);
  SimulatedStore store;
  Reader& reader = store.record(mpi_sim::Execution(job));
  RunInfo run = reader.find_run("").info;
  run.mpi = false;  // So that a communicator will do for a loop.
  int openings = 0;
  RunWatch watch(reader, run, {0, 25},
                 [&] { return open_main_barrier(reader, "", openings++ == 0 ? "world" : ""); });
  int told = 0;
  for (int look = 0; look < 30; ++look) told += watch.new_slowdown().is_null() ? 0 : 1;
  EXPECT_GT(openings, 1);
  EXPECT_EQ(told, 1);
}

}  // namespace
}  // namespace lastin::query
