#include "base/hot_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <thread>

namespace lastin {
namespace {

// Blocks of any size come and go, and each must keep what was written into it.
bool blocks_keep_their_contents(unsigned seed) {
  std::mt19937 random(seed);
  std::vector<std::pair<HotVector<char>, char>> blocks(100);
  for (int turn = 0; turn < 20'000; ++turn) {
    auto& [block, mark] = blocks[random() % blocks.size()];
    if (std::ranges::count(block, mark) != std::ssize(block)) return false;
    mark = static_cast<char>(random());
    block = HotVector<char>(1 + random() % (turn % 8 == 0 ? kMaxHotBlockBytes + 64 : 300), mark);
  }
  return true;
}

TEST(HotHeap, GivesNoByteTwiceAmongThreadsAndTakesAllBack) {
  open_hot_heap();
  const std::size_t before_bytes = hot_heap_extent_bytes();
  std::vector<std::thread> threads;
  for (const unsigned seed : {1, 2, 3, 4, 5, 6})
    threads.emplace_back([seed] { EXPECT_TRUE(blocks_keep_their_contents(seed)); });
  for (std::thread& thread : threads) thread.join();
  EXPECT_EQ(hot_heap_extent_bytes(), before_bytes);
}

TEST(HotHeap, OverflowsInABurstAndIsCompactAfterIt) {
  open_hot_heap();
  const std::size_t before_bytes = hot_heap_extent_bytes();
  std::vector<HotVector<char>> burst(kHotHeapBytes / 64, HotVector<char>(128));
  EXPECT_EQ(hot_heap_extent_bytes(), kHotHeapBytes);
  std::ranges::shuffle(burst, std::mt19937(1));  // NOLINT(cert-*)
  burst.clear();
  burst.assign(16, HotVector<char>(96));
  EXPECT_LE(hot_heap_extent_bytes(), before_bytes + kMaxHotBlockBytes);
}

}  // namespace
}  // namespace lastin
