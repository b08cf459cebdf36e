#include "oracle/wiretap.h"

#include <bit>

#include "base/bytes.h"

namespace lastin::oracle {
namespace {

void skip_numbers(ByteReader& in, std::uint64_t count) {
  for (; count > 0; --count) in.varint();
}

// Leaves `in` at the application lane.
void skip_header(ByteReader& in) {
  in.u8();
  skip_numbers(in, 2);
  in.fixed<std::uint32_t>();
  in.varint();
  const std::uint64_t flags = in.varint();
  if ((flags & 128) != 0) in.fixed<std::uint64_t>();  // The clock's id.
  for (int readings = std::popcount(flags & 7); readings > 0; --readings) {
    in.varint();
    in.fixed<Nanos>();
  }
}

// From after the generation.
std::vector<Claim> read_claims(ByteReader& in) {
  in.bytes(in.varint() * sizeof(double));
  const Nanos sent_ns = in.zigzag();
  skip_numbers(in, 6);                // The arrival that was waited on,
  skip_numbers(in, 5 * in.varint());  // and its stalls.
  std::vector<Claim> claims(in.varint() >> 2);
  for (Claim& claim : claims) {
    claim.node = static_cast<std::uint32_t>(in.varint());
    in.varint();
    const Nanos estimate_ns = sent_ns - in.zigzag();
    claim.earliest_ns = estimate_ns - in.zigzag();
    claim.latest_ns = estimate_ns + in.zigzag();
  }
  return claims;
}

}  // namespace

void Wiretap::overhear(std::uint32_t node, std::uint32_t from, std::string_view datagram,
                       Nanos true_ns) {
  ByteReader in(datagram);
  skip_header(in);
  if (!profile_) return;
  for (Stream& stream : nodes_[node].lanes[from]) {
    if ((in.varint() & 1) == 0) continue;
    const std::uint64_t offset = in.varint() >> 1;
    stream.early.emplace(offset, Piece{std::string(in.text()), true_ns});
    join_pieces(nodes_[node], from, stream);
  }
}

void Wiretap::join_pieces(Listener& listener, std::uint32_t from, Stream& stream) {
  while (!stream.early.empty() && stream.early.begin()->first <= stream.next) {
    const auto piece = stream.early.extract(stream.early.begin());
    const std::uint64_t known = stream.next - piece.key();
    if (piece.mapped().bytes.size() <= known) continue;
    stream.unread.append(piece.mapped().bytes, known);
    stream.next = piece.key() + piece.mapped().bytes.size();
    stream.delivered_ns = std::max(stream.delivered_ns, piece.mapped().true_ns);
    read_messages(listener, from, stream);
  }
}

void Wiretap::read_messages(Listener& listener, std::uint32_t from, Stream& stream) {
  while (stream.unread.size() >= sizeof(std::uint32_t)) {
    ByteReader frame(stream.unread);
    const auto length = frame.fixed<std::uint32_t>();
    if (frame.remaining() < length) return;
    ByteReader in(frame.bytes(length));
    const auto type = static_cast<MessageType>(in.u8());
    listener.bytes[type] += length;
    if (type == MessageType::arrive) {
      const auto barrier = in.fixed<std::uint64_t>();
      const std::uint64_t generation = in.varint();
      listener.reports[{barrier, generation}].push_back(
          {from, stream.delivered_ns, length, read_claims(in)});
    }
    stream.unread.erase(0, sizeof length + length);
  }
}

const std::vector<Report>& Wiretap::reports(std::uint32_t node, std::string_view barrier,
                                            std::uint64_t generation) const {
  static const std::vector<Report> kNone;
  const auto& reports = nodes_[node].reports;
  const auto found = reports.find({~hash_name(barrier), generation});
  return found == reports.end() ? kNone : found->second;
}

}  // namespace lastin::oracle
