#include "probe/tasks/spin_policy.h"

#include <gtest/gtest.h>

namespace lastin {
namespace {

constexpr LocalTime kNow{kSecond};

SpinPolicy after_brisk_work(std::size_t workers_per_core) {
  SpinPolicy spin_policy(workers_per_core);
  for (int i = 0; i < 20; ++i) spin_policy.worked(kNow - kMicro, kNow);
  return spin_policy;
}

TEST(SpinPolicy, TakesNoTurnsOnAVeryCrowdedCore) {
  EXPECT_GT(after_brisk_work(8).poll_until(), kNow);
  EXPECT_EQ(after_brisk_work(32).poll_until(), kNow);
}

TEST(SpinPolicy, AllowsForTheOtherNodesTurnsBeforeItSuspectsAStranger) {
  EXPECT_LT(after_brisk_work(1).longest_turn_ns(), 1'500 * kMicro);
  EXPECT_GT(after_brisk_work(8).longest_turn_ns(), 2 * kMilli);
}

}  // namespace
}  // namespace lastin
