#include "net/channel.h"

#include <algorithm>
#include <array>
#include <bit>

namespace lastin {
namespace {

// Well above the time for which a receiver holds an acknowledgement back (net/edge.cpp).
constexpr Nanos kResendNs = 100 * kMilli;
constexpr int kMaxDoublings = 2;

using Length = std::uint32_t;

}  // namespace

void Outflow::push(std::string_view message) {
  const auto length =
      std::bit_cast<std::array<char, sizeof(Length)>>(static_cast<Length>(message.size()));
  buffer_.append(length.data(), length.size()).append(message);
}

std::optional<Chunk> Outflow::take(std::size_t room, LocalTime now) {
  if (!can_send() || room == 0) return std::nullopt;
  deadline_ = std::min(deadline_, now + (kResendNs << timeouts_));
  const std::string_view buffer = buffer_;
  if (resend_) {
    resend_ = false;
    return Chunk{acked_,
                 buffer.substr(acked_ - base_, std::min<std::size_t>(room, sent_ - acked_))};
  }
  const Chunk chunk{sent_, buffer.substr(sent_ - base_, room)};
  sent_ += chunk.bytes.size();
  ends_.push_back(sent_);
  return chunk;
}

// Only the first missing chunk goes again, then one more for each answer. A peer that is merely
// paused is thus not flooded.
void Outflow::recover() {
  recover_until_ = sent_;
  resend_ = true;
}

void Outflow::on_ack(std::uint64_t offset, bool gap, LocalTime now) {
  if (offset > sent_) throw Malformed("a peer acknowledged what was never sent");
  if (offset > acked_) {
    acked_ = offset;
    ends_.erase(ends_.begin(), std::ranges::upper_bound(ends_, offset));
    timeouts_ = 0;
    deadline_ = acked_ == sent_ ? LocalTime::never() : now + kResendNs;
    resend_ = recovering();
    if (2 * (acked_ - base_) >= buffer_.size()) {
      buffer_.erase(0, acked_ - base_);
      base_ = acked_;
      if (buffer_.capacity() > 8 * std::max(kWindowBytes, buffer_.size())) buffer_.shrink_to_fit();
    }
  }
  if (gap && offset == acked_ && acked_ < sent_ && !recovering()) recover();
}

void Outflow::on_timer(LocalTime now) {
  if (now < deadline_) return;
  timeouts_ = std::min(timeouts_ + 1, kMaxDoublings);
  deadline_ = LocalTime::never();
  recover();
}

void Inflow::keep(const Chunk& chunk, LocalTime received) {
  if (chunk.offset - offset_ > 2 * kWindowBytes || early_.size() >= 2 * kWindowDatagrams) return;
  early_.try_emplace(chunk.offset, Early{std::string(chunk.bytes), received});
}

std::optional<std::string_view> Inflow::next_message(std::string_view& bytes) {
  if (bytes.size() < sizeof(Length)) return std::nullopt;
  ByteReader in(bytes);
  const auto length = in.fixed<Length>();
  if (length == 0 || length > kMaxMessageBytes) throw Malformed("a message has a bad length");
  if (in.remaining() < length) return std::nullopt;
  const std::string_view message = in.bytes(length);
  bytes = in.rest();
  return message;
}

}  // namespace lastin
