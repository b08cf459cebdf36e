#include "agent/walk/walk_pace.h"

#include <gmock/gmock.h>

namespace lastin::agent {
namespace {

// Of 40 turns from `first` on.
int turns_that_begin_walks(WalkPace& pace, RunTime first, std::size_t walks = 1) {
  int turns = 0;
  for (int turn = 0; turn < 40; ++turn) turns += pace.begins(first + turn * kBeatNs, walks) ? 1 : 0;
  return turns;
}

TEST(WalkPace, RootsBeginTogetherWheneverTheyHadTheirFirstWalks) {
  WalkPace early;
  WalkPace late;
  EXPECT_TRUE(early.begins({kBeatNs}, 1));
  EXPECT_FALSE(late.begins({kBeatNs}, 0));
  EXPECT_TRUE(late.begins({2 * kBeatNs}, 1));
  for (int turn = 3; turn < 20; ++turn) {
    EXPECT_EQ(early.begins({turn * kBeatNs}, 1), turn % 4 == 0);
    EXPECT_EQ(late.begins({turn * kBeatNs}, 1), turn % 4 == 0);
  }
}

TEST(WalkPace, NothingWaitsWhileAnswersAreSlowOrWalksAreMany) {
  WalkPace pace;
  pace.on_walked({}, 20 * kMilli);
  EXPECT_EQ(turns_that_begin_walks(pace, {}), 10);
  pace.on_walked({4 * kSecond}, 100 * kMilli);
  EXPECT_EQ(turns_that_begin_walks(pace, {4 * kSecond}), 40);
  EXPECT_EQ(turns_that_begin_walks(pace, {8 * kSecond}), 10);
  EXPECT_EQ(turns_that_begin_walks(pace, {12 * kSecond}, 300), 40);
}

TEST(WalkPace, AHostIsDenseIfEitherKindOfRingFillsFast) {
  WalkPace pace;
  EXPECT_FALSE(pace.is_dense(8'000, 8));
  EXPECT_TRUE(pace.is_dense(17'000, 16));
  EXPECT_FALSE(pace.is_dense(25'000, 24));
  EXPECT_TRUE(pace.is_dense(25'000, 33));
}

}  // namespace
}  // namespace lastin::agent
