#include <gtest/gtest.h>

#include <cmath>

#include "mpi_sim/job.h"
#include "mpi_sim/judge.h"

namespace lastin::mpi_sim {
namespace {

TEST(ChoreClock, GivesRanksOnAllHostsTheSameMoments) {
  Scenario scenario{.ranks = 6, .step = {{Verb::allreduce, 200 * kMicro}}, .steps = 20'000};
  scenario.conditions.clocks = {kSecond, 50};
  const Execution execution(scenario);
  Ledger ledger;
  std::map<std::uint32_t, const timeline::Segment*> segments;
  Job job(execution, ledger, {.on_written = [&](std::uint32_t rank, timeline::Segment& segment) {
            segments[rank] = &segment;
          }});
  constexpr Nanos kPeriodNs = timeline::ChoreClock::kPeriodMs * kMilli;
  for (SimTime now{2 * kSecond}; now < execution.end(); now = now + 130 * kMilli) {
    job.run_until(now);
    const auto next_of = [&](std::uint32_t rank) {
      const sim::NodeClock& clock = job.host(NodeId{rank}).clock();
      const std::uint64_t ticks =
          segments.at(rank)->watched.chores.next(ticks_at(clock, now), kTicksPerNs * kMilli);
      return clock.when(LocalTime{static_cast<Nanos>(ticks / kTicksPerNs)});
    };
    for (std::uint32_t rank = 1; rank < scenario.ranks; ++rank) {
      const double apart_ns = std::remainder(next_of(rank) - next_of(0), kPeriodNs);
      ASSERT_LT(std::abs(apart_ns), 15 * kMicro) << "rank " << rank << " at " << now.ns;
    }
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
