#include "agent/timelines/awaited_messages.h"

#include <algorithm>
#include <utility>

namespace lastin::agent {
namespace {

std::uint64_t message_code(timeline::Action action, std::uint32_t key) {
  return std::uint64_t{raw(action)} << 32 | key;
}

}  // namespace

AwaitedMessages::AwaitedMessages(std::span<const timeline::Post> posts,
                                 const AwaitedMessages& earlier) {
  Codes codes;
  for (const timeline::Post& post : posts) codes.push_back(message_code(post.action, post.key));
  std::ranges::sort(codes);
  codes_ = earlier.codes_ && *earlier.codes_ == codes
               ? earlier.codes_
               : std::make_shared<const Codes>(std::move(codes));
}

bool AwaitedMessages::may_include(timeline::Action action, NodeId peer, std::uint32_t tag) const {
  using timeline::kAnyTag;
  if (!codes_ || (action != timeline::Action::send && action != timeline::Action::receive))
    return true;
  return std::ranges::any_of(std::array{raw(peer), timeline::kAnyPeer}, [&](std::uint32_t from) {
    const auto code = [&](std::uint32_t one) {
      return message_code(action, timeline::message_key(from, one));
    };
    if (tag != kAnyTag)
      return std::ranges::binary_search(*codes_, code(tag)) ||
             std::ranges::binary_search(*codes_, code(kAnyTag));
    return std::ranges::lower_bound(*codes_, code(0)) !=
           std::ranges::upper_bound(*codes_, code(kAnyTag));
  });
}

bool AwaitedMessages::may_include_collective(std::uint32_t key) const {
  return !codes_ ||
         std::ranges::binary_search(*codes_, message_code(timeline::Action::collective, key));
}

void AwaitedMessages::encode(ByteWriter& out) const {
  out.varint(codes_ ? codes_->size() : 0);
  if (!codes_) return;
  std::uint64_t last = 0;
  for (const std::uint64_t code : *codes_) out.varint(code - std::exchange(last, code));
}

AwaitedMessages AwaitedMessages::decode(ByteReader& in) {
  Codes codes(in.count());
  std::uint64_t last = 0;
  for (std::uint64_t& code : codes) code = last += in.at_most(~last);
  AwaitedMessages messages;
  if (!codes.empty()) messages.codes_ = std::make_shared<const Codes>(std::move(codes));
  return messages;
}

}  // namespace lastin::agent
