#include "timeline/ring.h"

#include <memory>
#include <thread>

#include "support/property.h"
#include "timeline/format.h"

namespace lastin::timeline {
namespace {

using Triple = std::array<std::uint64_t, 3>;
using SmallRing = Ring<Triple, 4>;

Triple item_at(std::uint64_t position) { return {position, ~position, 3 * position}; }

RC_GTEST_PROP(Ring, WhatIsNotLappedIsWhatWasPushed, ()) {
  SmallRing ring{};
  const auto count = between<std::uint64_t>(1, 100);
  for (std::uint64_t position = 0; position < count; ++position) ring.push(item_at(position));
  RC_ASSERT(ring.head() == count);
  for (std::uint64_t position = 0; position < count; ++position) {
    // The next push may be under way, so its slot counts as lapped.
    RC_ASSERT(ring.lapped(position) == (position + SmallRing::kSize <= count));
    RC_ASSERT(ring.lapped(position) || ring.at(position) == item_at(position));
  }
}

TEST(Ring, AReaderThatRacesTheWriterNeverAcceptsATornItem) {
  SmallRing ring{};
  const std::jthread writer([&](const std::stop_token& stop) {
    for (std::uint64_t position = 0; !stop.stop_requested(); ++position) {
      ring.push(item_at(position));
    }
  });
  for (std::uint64_t accepted = 0, tries = 0; accepted < 20'000; ++tries) {
    const std::uint64_t head = ring.head();
    if (head < SmallRing::kSize) continue;
    const std::uint64_t position = head - 1 - tries % SmallRing::kSize;
    const Triple item = ring.at(position);
    if (ring.lapped(position)) {
      ASSERT_TRUE(item[0] != position || item == item_at(position));
    } else {
      ASSERT_EQ(item, item_at(position));
      ++accepted;
    }
  }
}

RC_GTEST_PROP(PackedTicks, AreRoundedDownByAFifthOfAPercentAtMost, ()) {
  const auto ticks = static_cast<std::uint64_t>(up_to(std::int64_t{1} << 49) >> between(0, 30));
  const std::uint64_t unpacked = unpack_ticks(pack_ticks(ticks));
  RC_ASSERT(unpacked <= ticks);
  RC_ASSERT(ticks - unpacked <= ticks / 512);
}

}  // namespace
}  // namespace lastin::timeline
