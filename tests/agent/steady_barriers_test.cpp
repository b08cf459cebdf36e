#include "agent/steady_barriers.h"

#include <gtest/gtest.h>

namespace lastin::agent {
namespace {

// The first step before which a barrier is left, if it has a generation only in those that it
// `has`.
std::optional<std::uint64_t> left_at(auto has) {
  SteadyBarriers steady;
  for (std::uint64_t n = 1; n <= 200; ++n) {
    steady.add({{Generation{n}, RunTime{}}});
    if (has(n)) steady.add(BarrierId{1}, NodeSet(), Generation{n}, Generation{n});
    if (steady.take_skip(BarrierId{1}, Generation{n + 1})) return n;
  }
  return std::nullopt;
}

TEST(SteadyBarriers, OneIsLeftOnlyIfItSkipsOften) {
  EXPECT_EQ(left_at([](std::uint64_t n) { return n % 30 != 0; }), std::nullopt);
  EXPECT_EQ(left_at([](std::uint64_t n) { return n <= 30 || n % 10 == 0; }), 40U);
  EXPECT_EQ(left_at([](std::uint64_t n) { return n <= 30 || n % 2 == 0; }), 36U);
}

TEST(SteadyBarriers, TheMarkersOwnIsTakenBesideAFarLargerComponent) {
  SteadyBarriers steady;
  for (std::uint64_t n = 1; n <= 20; ++n) {
    steady.add({{Generation{n}, RunTime{}}});
    steady.add(BarrierId{1}, NodeSet::of_range(NodeId{0}, NodeId{1}), Generation{n}, Generation{n});
  }
  EXPECT_EQ(steady.of_markers(30), BarrierId{1});
}

}  // namespace
}  // namespace lastin::agent
