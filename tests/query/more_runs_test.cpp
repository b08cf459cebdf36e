#include "query/costs/more_runs.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace lastin::query
