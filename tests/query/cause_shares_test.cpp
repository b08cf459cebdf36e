#include "query/costs/cause_shares.h"

#include <gtest/gtest.h>

namespace lastin::query {
namespace {

// A float of 2^24 is too coarse to take in one more, so the sum holds only the first share.
TEST(CauseShares, ThatAreAllMovedLeaveNoneAndNotLess) {
  constexpr float kLongNs = 1 << 24;
  constexpr float kBriefNs = 1;
  RunSums quick{.surplus_ns = -100, .caused_ns = kLongNs + kBriefNs};
  RunSums slow{.surplus_ns = 2 * kLongNs};
  for (const float share_ns : {kLongNs, kBriefNs}) move_misplaced({{&quick, share_ns}, {&slow, 0}});
  EXPECT_EQ(quick.caused_ns, 0);
  EXPECT_EQ(slow.caused_ns, kLongNs);
}

}  // namespace
}  // namespace lastin::query
