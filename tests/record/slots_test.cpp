#include "base/slots.h"

#include <gtest/gtest.h>

namespace lastin {
namespace {

TEST(Slots, FullSummariesOfAnyLengthUseEachOthersMemory) {
  void* const first = take_slot(kMaxSlotBytes);
  free_slot(first, kMaxSlotBytes);
  for (std::size_t bytes = 200; bytes < kMaxSlotBytes; ++bytes) {
    void* const slot = take_slot(bytes);
    free_slot(slot, bytes);
    ASSERT_EQ(slot, first) << bytes;
  }
}

}  // namespace
}  // namespace lastin
