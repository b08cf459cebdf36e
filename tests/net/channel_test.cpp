#include "net/channel.h"

#include "net/datagram.h"
#include "support/property.h"

namespace lastin {
namespace {

RC_GTEST_PROP(Inflow, StampsEachMessageWithItsLastMissingByte, ()) {
  Outflow out;
  std::vector<std::string> messages;
  std::vector<std::size_t> ends;
  std::size_t total = 0;
  for (auto left = between(1, 12); left > 0; --left) {
    out.push(messages.emplace_back(between<std::size_t>(1, 30), static_cast<char>(left)));
    ends.push_back(total += 4 + messages.back().size());
  }
  const std::string stream(out.take(total, {})->bytes);

  // Chunks overlap and repeat, as resends of other sizes do.
  Inflow in;
  std::vector<bool> came(total);
  std::size_t delivered = 0;
  for (LocalTime now; in.offset() < total; now = now + 1) {
    const auto first = one_in(3) ? in.offset() : between<std::size_t>(0, total - 1);
    const auto size = between<std::size_t>(1, std::min<std::size_t>(total - first, 40));
    std::fill_n(came.begin() + static_cast<std::ptrdiff_t>(first), size, true);
    in.accept({first, std::string_view(stream).substr(first, size)}, now,
              [&](std::string_view message, LocalTime received) {
                RC_ASSERT(message == messages.at(delivered++));
                RC_ASSERT(received == now);
              });
    const auto prefix = static_cast<std::size_t>(std::ranges::find(came, false) - came.begin());
    RC_ASSERT(in.offset() <= prefix);
    RC_ASSERT(delivered ==
              static_cast<std::size_t>(std::ranges::upper_bound(ends, in.offset()) - ends.begin()));
  }
}

TEST(Inflow, RefusesALengthPastTheLimitAtOnce) {
  const auto deliver = [](std::string_view, LocalTime) { FAIL(); };
  EXPECT_THROW(Inflow().accept({0, "\xff\xff\xff\x7f"}, {}, deliver), Malformed);
}

TEST(Outflow, SendsASilentPeerOneWindowAndThenOneChunkATimeout) {
  Outflow out;
  out.push(std::string(4 * kWindowBytes, 'x'));
  std::size_t chunks = 0;
  while (out.take(1'000, {})) ++chunks;
  EXPECT_EQ(chunks, kWindowDatagrams);
  for (int timeout = 0; timeout < 5; ++timeout) {
    const LocalTime now = out.deadline();
    out.on_timer(now);
    EXPECT_EQ(out.take(1'000, now).value().offset, 0);
    EXPECT_FALSE(out.take(1'000, now));
  }
  EXPECT_THROW(out.on_ack(2 * kWindowBytes, false, {}), Malformed);
}

TEST(Outflow, AGapEndsTheWaitThatACutHasBuiltUp) {
  Outflow out;
  out.push("lost");
  for (int timeouts = 0; timeouts < 5; ++timeouts) {
    const LocalTime now{timeouts * kSecond};
    out.on_timer(now);
    ASSERT_TRUE(out.take(1'000, now));
  }
  const LocalTime healed = LocalTime{4 * kSecond} + kMilli;
  out.push("heard");
  out.take(1'000, healed);
  out.on_ack(0, true, healed);
  EXPECT_EQ(out.take(1'000, healed).value().offset, 0);
  out.on_ack(0, true, healed);
  EXPECT_FALSE(out.can_send());
}

TEST(Datagram, TheLongestHeaderFitsItsAllowanceAndNoTruncationDecodes) {
  const Reading reading{~std::uint64_t{0}, -5};
  const Datagram::LaneState lane{std::uint64_t{1} << 60, true, Chunk{std::uint64_t{1} << 60, ""}};
  const NodeId last{kMaxNodes - 1};
  ByteWriter out;
  Datagram longest{last, last, 7, true, false, true, false, reading, reading, reading};
  longest.clock = ClockId{~std::uint64_t{0}};
  longest.lanes = {lane, lane};
  longest.lossy_s = 255;
  longest.serial = reading.number;
  longest.encode(out);
  // Each chunk's length can take another byte.
  EXPECT_LE(out.size() + kLanes, kMaxHeaderBytes);
  ByteWriter again;
  Datagram::decode(out.view()).encode(again);
  EXPECT_EQ(again.view(), out.view());
  for (std::size_t size = 0; size < out.size(); ++size) {
    EXPECT_THROW(Datagram::decode(out.view().substr(0, size)), Malformed);
  }
}

}  // namespace
}  // namespace lastin
