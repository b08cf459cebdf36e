// A record is a checksum and the length of the rest, which is the wire version, the sender, the
// time on its clock, and then the message. In mail and triggers, the id of that clock follows
// the type, and then the latest that this time can be on the root's clock, or zero.
#include "probe/capi/piggyback.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace lastin {
namespace {

// The call that makes a record of this type, or null if the application carries none.
const char* maker_of(MessageType type) {
  switch (type) {
    case MessageType::mail:
      return "lastin_send";
    case MessageType::arrive:
      return "lastin_pass_up";
    case MessageType::trigger:
      return "lastin_trigger or lastin_pass_down";
    default:
      return nullptr;
  }
}

// These may be the first that two nodes exchange, and so come before their edge knows the clocks.
bool carries_clocks(MessageType type) { return type != MessageType::arrive; }

constexpr std::size_t kSealBytes = sizeof(std::uint32_t) + sizeof(std::uint16_t);

std::uint32_t checksum_of(std::string_view bytes) {
  const std::uint64_t hash = hash_name(bytes);
  return static_cast<std::uint32_t>(hash ^ hash >> 32);
}

std::string_view unseal(std::string_view record) {
  ByteReader in(record);
  const auto checksum = in.fixed<std::uint32_t>();
  const std::string_view rest = in.bytes(in.fixed<std::uint16_t>());
  if (checksum != checksum_of(rest)) throw Malformed("its checksum is wrong");
  return rest;
}

}  // namespace

void Piggyback::send(NodeId to, std::string_view message) {
  if (maker_of(static_cast<MessageType>(message.front())) == nullptr) {
    return mesh_.send(to, message);
  }
  record_.clear();
  record_.u8(kWireVersion);
  record_.id(self());
  const LocalTime time = now();
  encode(time, record_);
  if (carries_clocks(static_cast<MessageType>(message.front()))) {
    record_.bytes(message.substr(0, 1));
    record_.fixed(clock_);
    record_.zigzag(root_clock_.latest_root_ns(time).value_or(0));
    message.remove_prefix(1);
  }
  record_.bytes(message);
}

void Piggyback::collect(lastin_record* record) const {
  if (record == nullptr) return;
  const std::size_t size = kSealBytes + record_.size();
  if (size > sizeof record->bytes) throw std::runtime_error("a record is too large");
  const std::uint32_t checksum = checksum_of(record_.view());
  const auto length = static_cast<std::uint16_t>(record_.size());
  record->size = static_cast<std::uint32_t>(size);
  std::memcpy(record->bytes, &checksum, sizeof checksum);
  std::memcpy(record->bytes + sizeof checksum, &length, sizeof length);
  std::memcpy(record->bytes + kSealBytes, record_.view().data(), length);
}

Piggyback::Parcel Piggyback::open(std::string_view record, MessageType type,
                                  std::optional<LocalTime> received) {
  const auto refuse = [&] {
    throw std::invalid_argument(
        fmt::format("these {} bytes are not a record from {}", record.size(), maker_of(type)));
  };
  if (record == kFailedRecord) throw FailedElsewhere();
  // A wrong call leaves an empty one.
  if (record.empty() || record.size() > LASTIN_MAX_RECORD_BYTES) refuse();
  ByteReader in(unseal(record));
  if (in.u8() != kWireVersion) throw Malformed("it is of another version");
  const NodeId from = in.id(NodeId{nodes_ - 1});
  const PeerTime sent = decode_peer_time(in);
  if (in.id<MessageType>() != type) refuse();
  const ClockId clock = carries_clocks(type) ? in.fixed<ClockId>() : ClockId::own;
  const Nanos root_ns = carries_clocks(type) ? in.span_ns() : 0;
  Envelope envelope = mesh_.heard_elsewhere(
      from, sent, root_ns != 0 ? root_clock_.latest_local(root_ns) : std::nullopt);
  if (clock == clock_ && clock != ClockId::own && !envelope.far) {
    envelope.bracket = &one_clock_;
    envelope.received = LocalTime{sent.ns};
  }
  if (received) {
    // After a stop, it lay unread since it was sent or since that began, whichever was later.
    const LocalTime left = envelope.received;
    const std::optional<LocalTime> stopped = pauses_.stopped_until(left, *received);
    envelope.received = stopped ? std::min(std::max(left, *stopped), *received) : *received;
  }
  return {envelope, in};
}

}  // namespace lastin
