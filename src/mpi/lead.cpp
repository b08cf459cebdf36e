#include "mpi/lead.h"

#include <algorithm>

namespace lastin::mpi {

void encode(const std::optional<Hold>& hold, LocalTime base, ByteWriter& out) {
  out.zigzag(hold ? hold->length_ns : 0);
  if (!hold || hold->length_ns == 0) return;
  out.id(hold->by.node);
  out.id(hold->by.op);
  out.zigzag(base - hold->end);
}

std::optional<Hold> decode_hold(PeerTime base, const Bracket& bracket, ByteReader& in) {
  const Nanos length_ns = in.span_ns();
  if (length_ns == 0) return std::nullopt;
  return Hold{
      {in.node(), in.id<OpId>()}, bracket.to_local(base - in.span_ns()).estimate, length_ns};
}

void encode(const Lead& lead, LocalTime base, ByteWriter& out) {
  out.id(lead.from.node);
  out.id(lead.from.op);
  out.zigzag(base - lead.at);
  out.zigzag(lead.error_ns);
  encode(lead.hold, base, out);
}

Lead decode_lead(PeerTime base, const Bracket& bracket, ByteReader& in) {
  const OpRef from{in.node(), in.id<OpId>()};
  const PeerTime at = base - in.span_ns();
  const Stamp local = bracket.to_local(at, in.span_ns());
  // A new edge has hardly any bounds, but a fair estimate.
  return {from, local.estimate, std::min(local.estimate - local.bounds.earliest, kMilli),
          decode_hold(base, bracket, in)};
}

}  // namespace lastin::mpi
