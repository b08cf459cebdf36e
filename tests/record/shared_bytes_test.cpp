#include "base/shared_bytes.h"

#include <gtest/gtest.h>

#include <set>
#include <string>
#include <thread>
#include <vector>

namespace lastin {
namespace {

TEST(SharedBytes, DifferInAnyByteAtAnySize) {
  for (std::size_t size = 0; size <= SharedBytes::kMaxBytes; ++size) {
    const std::string text(size, 'a');
    const SharedBytes bytes(text);
    ASSERT_EQ(bytes.view(), text);
    ASSERT_TRUE(bytes == text && bytes == SharedBytes(text));
    ASSERT_EQ(bytes == SharedBytes(), size == 0);
    for (std::size_t at = 0; at < size; ++at) {
      std::string other = text;
      other[at] = 'b';
      ASSERT_FALSE(bytes == other || bytes == SharedBytes(other)) << size << " " << at;
    }
  }
}

TEST(SharedBytes, ARingTakesNoMoreSlotsOnceItHasGoneRound) {
  std::vector<SharedBytes> ring(100);
  std::set<const char*> slots;
  for (std::size_t turn = 0; turn < 10'000; ++turn) {
    const SharedBytes bytes(std::string(200, static_cast<char>(turn)));
    ring[turn % ring.size()] = bytes;
    slots.insert(bytes.view().data());
  }
  EXPECT_EQ(slots.size(), ring.size() + 1);
}

TEST(SharedBytes, ThreadsNeverGetOneSlotAtOnce) {
  const SharedBytes common("common");
  std::vector<std::jthread> threads;
  for (const char letter : {'a', 'b', 'c', 'd'}) {
    threads.emplace_back([&common, text = std::string(6, letter)] {
      for (int turn = 0; turn < 20'000; ++turn) {
        const std::vector held{SharedBytes(text), common, SharedBytes(text)};
        ASSERT_TRUE(held[0] == text && held[1] == "common" && held[2] == text);
      }
    });
  }
}

}  // namespace
}  // namespace lastin
