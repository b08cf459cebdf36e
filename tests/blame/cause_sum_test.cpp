#include "blame/cause_sum.h"

#include <gtest/gtest.h>

namespace lastin {
namespace {

TEST(CauseSum, KeepsAStopApartFromLostCores) {
  std::vector<CauseSum> sums;
  for (int pause = 0; pause <= 100; ++pause) {
    const bool is_stop = pause == 3;
    add_cause(sums, {{.kind = CauseKind::relay,
                      .duration_ns = is_stop ? 300 * kMilli : 8 * kMilli,
                      .state = is_stop ? ThreadState::stopped : ThreadState::runnable}});
  }
  ASSERT_EQ(rank_causes(sums), 2U);
  EXPECT_EQ(sums[0].cause.state, ThreadState::runnable);
  EXPECT_EQ(sums[1].cause.excess_ns(), 300 * kMilli);
}

}  // namespace
}  // namespace lastin
