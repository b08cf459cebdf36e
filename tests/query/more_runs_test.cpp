#include "query/more_runs.h"

#include <gtest/gtest.h>

#include "query/profile.h"
#include "query/simulated_store.h"
#include "query/top.h"

namespace lastin::query {
namespace {

// A region of iterations of a millisecond has one run more than those, which takes no time.
PathShares solver_of(double iterations) {
  PathShares shares;
  PathShare& share = shares.at(PathKind::op, NodeId{}, Label("solver"));
  share.runs = 100 * (iterations + 1);
  share.path_ns = 100 * iterations * kMilli;
  return shares;
}

double charged_ms(double by_totals_ms) {
  MoreRuns more;
  more.add(solver_of(2), 1, solver_of(6), {Generation{100}, Generation{200}});
  const Charge by_totals{nullptr, {.op = Label("solver"), .excess_ns = by_totals_ms * kMilli}};
  double sum_ms = by_totals_ms;
  for (const StandingExcess& one : more.beyond({&by_totals, 1})) sum_ms += one.excess_ns / kMilli;
  return sum_ms;
}

TEST(MoreRuns, FurtherIterationsAreChargedOnceWhateverTheTotalsShow) {
  for (const double by_totals_ms : {0, 50, 133}) EXPECT_NEAR(charged_ms(by_totals_ms), 400, 1);
}

// After `longer_from` of 300 steps, the solver needs five more iterations of 2 ms.
TEST(MoreRuns, AreChargedWhereverTheMarksLeap) {
  using mpi_sim::Verb;
  for (const auto& [longer_from, leap_at, leap] : {std::array<std::uint64_t, 3>{70, 290, 1500},
                                                   {100, 290, 20'000},
                                                   {100, 20, 20'000},
                                                   {100, 150, 5000}}) {
    mpi_sim::Scenario scenario{
        .ranks_per_host = 2,
        .step = {{Verb::sendrecv, 10 * kMilli}, {Verb::allreduce, 2 * kMilli}},
        .jitter = 0.01};
    for (std::uint64_t step = 1; step <= 300; ++step) {
      scenario.marks.insert({static_cast<std::uint32_t>(scenario.order.size()),
                             {step + (step > leap_at ? leap : 0)}});
      scenario.order.push_back(0);
      scenario.order.insert(scenario.order.end(), step > longer_from ? 10 : 5, 1);
    }
    SimulatedStore store;
    const Source steps = open_main_barrier(store.record(mpi_sim::Execution(scenario)), "", "");
    const double lost_ns = 10e6 * static_cast<double>(300 - longer_from);
    EXPECT_NEAR(top({&steps, 1}, {.by = By::op}).items.at(0)["lost_ns"], lost_ns, 0.1 * lost_ns)
        << leap << " after step " << leap_at;
  }
}

}  // namespace
}  // namespace lastin::query
