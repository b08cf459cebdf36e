// A record is the wire version, the sender, the time on its clock, and then the message.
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

}  // namespace

void Piggyback::send(NodeId to, std::string_view message) {
  if (maker_of(static_cast<MessageType>(message.front())) == nullptr) {
    return mesh_.send(to, message);
  }
  record_.clear();
  record_.u8(kWireVersion);
  record_.id(self());
  encode(now(), record_);
  record_.bytes(message);
}

void Piggyback::collect(lastin_record* record) const {
  if (record == nullptr) return;
  if (record_.size() > sizeof record->bytes) throw std::runtime_error("a record is too large");
  record->size = static_cast<std::uint32_t>(record_.size());
  std::memcpy(record->bytes, record_.view().data(), record_.size());
}

Piggyback::Parcel Piggyback::open(std::string_view record, MessageType type,
                                  std::optional<LocalTime> received) try {
  ByteReader in(record);
  const bool same_version = in.u8() == kWireVersion;
  const NodeId from = in.id(NodeId{nodes_ - 1});
  const PeerTime sent = decode_peer_time(in);
  if (!same_version || in.id<MessageType>() != type || record.size() > LASTIN_MAX_RECORD_BYTES) {
    throw Malformed("");
  }
  Envelope envelope = mesh_.heard_elsewhere(from, sent);
  if (received) {
    // After a stop, it lay unread since it was sent or since that began, whichever was later.
    const LocalTime left = envelope.received;
    const std::optional<LocalTime> stopped = pauses_.stopped_until(left, *received);
    envelope.received = stopped ? std::min(std::max(left, *stopped), *received) : *received;
  }
  return {envelope, in};
} catch (const Malformed&) {
  throw std::invalid_argument(
      fmt::format("these {} bytes are not a record from {}", record.size(), maker_of(type)));
}

}  // namespace lastin
