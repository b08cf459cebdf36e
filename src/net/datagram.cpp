#include "net/datagram.h"

namespace lastin {
namespace {

constexpr std::uint64_t kMaxOffset = std::uint64_t{1} << 60;
constexpr Nanos kMaxClockNs = Nanos{1} << 58;

void encode_reading(const std::optional<Reading>& reading, ByteWriter& out) {
  if (!reading) return;
  out.varint(reading->number);
  out.fixed(reading->ns);
}

std::optional<Reading> decode_reading(bool present, ByteReader& in) {
  if (!present) return std::nullopt;
  const Reading reading{in.varint(), in.fixed<Nanos>()};
  if (reading.ns > kMaxClockNs || reading.ns < -kMaxClockNs) throw Malformed("a bad clock reading");
  return reading;
}

}  // namespace

void Datagram::encode(ByteWriter& out) const {
  out.u8(kWireVersion);
  out.id(from);
  out.id(to);
  out.fixed(incarnation);
  out.varint(serial);
  unsigned flags = lossy_s;
  for (const bool flag : {clock != ClockId::own, answer_now, watched, deaf, stamped,
                          sent.has_value(), echo.has_value(), late.has_value()}) {
    flags = flags << 1 | (flag ? 1U : 0U);
  }
  out.varint(flags);
  if (clock != ClockId::own) out.fixed(clock);
  encode_reading(sent, out);
  encode_reading(echo, out);
  encode_reading(late, out);
  for (const LaneState& lane : lanes) {
    out.varint(lane.acked << 2 | (lane.gap ? 2U : 0U) | (lane.chunk ? 1U : 0U));
    if (!lane.chunk) continue;
    out.varint(lane.chunk->offset << 1 | (lane.chunk->overdue ? 1U : 0U));
    out.text(lane.chunk->bytes);
  }
}

Datagram Datagram::decode(std::string_view bytes) {
  ByteReader in(bytes);
  if (in.u8() != kWireVersion) throw Malformed("a datagram is of another version");
  Datagram datagram{in.node(), in.node(), in.fixed<std::uint32_t>()};
  datagram.serial = in.varint();
  const std::uint64_t flags = in.at_most(0xffff);
  datagram.lossy_s = static_cast<std::uint8_t>(flags >> 8);
  if ((flags & 128) != 0) datagram.clock = in.fixed<ClockId>();
  datagram.answer_now = (flags & 64) != 0;
  datagram.watched = (flags & 32) != 0;
  datagram.deaf = (flags & 16) != 0;
  datagram.stamped = (flags & 8) != 0;
  datagram.sent = decode_reading((flags & 4) != 0, in);
  datagram.echo = decode_reading((flags & 2) != 0, in);
  datagram.late = decode_reading((flags & 1) != 0, in);
  for (LaneState& lane : datagram.lanes) {
    const std::uint64_t word = in.varint();
    lane.acked = word >> 2;
    lane.gap = (word & 2) != 0;
    if ((word & 1) == 0) continue;
    const std::uint64_t place = in.at_most(2 * kMaxOffset + 1);
    lane.chunk = Chunk{place >> 1, in.text(), (place & 1) != 0};
  }
  if (!in.done()) throw Malformed("a datagram has bytes to spare");
  return datagram;
}

}  // namespace lastin
