#include "inband/staged_ring.h"

#include <gtest/gtest.h>

namespace lastin {
namespace {

TEST(StagedRing, HasTheLatestItemsAfterEachAddition) {
  StagedRing<std::uint64_t, 32> ring;
  for (std::uint64_t count = 1; count < 100; ++count) {
    ring.add(count - 1);
    ASSERT_EQ(ring.count(), count);
    ASSERT_EQ(count - ring.first(), std::min<std::uint64_t>(count, 32));
    for (std::uint64_t number = ring.first(); number < count; ++number)
      ASSERT_EQ(ring[number], number);
  }
}

}  // namespace
}  // namespace lastin
