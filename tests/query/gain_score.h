// Holds the gains that lastin promises against what a simulated job gains when it is mended.
#pragma once

#include <gtest/gtest.h>

#include "mpi_sim/execution.h"
#include "query/commands/top/top.h"

namespace lastin::query {

inline Nanos elapsed_ns(const mpi_sim::Scenario& scenario) {
  return mpi_sim::Execution(scenario).end() - sim::SimTime{};
}

// Within a fifth, or within 2% of the run.
inline testing::AssertionResult is_gain(Nanos said_ns, Nanos whole_ns, Nanos mended_ns) {
  const Nanos real_ns = whole_ns - mended_ns;
  if (std::abs(said_ns - real_ns) <= std::max(real_ns / 5, whole_ns / 50))
    return testing::AssertionSuccess();
  return testing::AssertionFailure() << "said " << said_ns / kMilli << " ms, gained "
                                     << real_ns / kMilli << " of " << whole_ns / kMilli;
}

// Zero if the node has no row.
inline Nanos figure_of(const Ranking& ranking, std::uint32_t node, const char* field) {
  for (const Json& row : ranking.items) {
    if (row["node"] == node) return row[field];
  }
  return 0;
}

}  // namespace lastin::query
