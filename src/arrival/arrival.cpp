#include "arrival/arrival.h"

namespace lastin {
namespace {

void encode_identity(const Completer& completer, ByteWriter& out) {
  out.id(completer.arrival.node);
  out.id(completer.arrival.op);
  out.id(completer.precondition);
  out.zigzag(completer.ready_ns);
}

Completer decode_identity(ByteReader& in) {
  return {{in.node(), in.id<OpId>()}, in.id<EventId>(), in.span_ns()};
}

}  // namespace

void Values::encode(ByteWriter& out) const {
  out.varint(count);
  for (std::size_t i = 0; i < count; ++i) out.fixed(numbers[i]);
}

Values Values::decode(ByteReader& in) {
  Values values;
  values.count = in.at_most(kMax);
  for (std::size_t i = 0; i < values.count; ++i) values.numbers[i] = in.fixed<double>();
  return values;
}

void Completer::encode(ByteWriter& out) const {
  encode_identity(*this, out);
  out.varint(raw(held_by) << 1 | (busy_until_ns != 0 ? 1U : 0U));
  if (busy_until_ns != 0) out.zigzag(busy_until_ns);
  out.zigzag(held_ns);
  stalls.encode(out);
}

Completer Completer::decode(ByteReader& in) {
  Completer completer = decode_identity(in);
  const std::uint32_t header = in.at_most(2 * kMaxNodes - 1);
  completer.held_by = NodeId{header >> 1};
  if ((header & 1) != 0) completer.busy_until_ns = in.span_ns();
  completer.held_ns = in.span_ns();
  completer.stalls = Stalls::decode(in);
  return completer;
}

void BarrierOutcome::encode(const Values& values, const Attribution* attribution, ByteWriter& out) {
  values.encode(out);
  if (attribution == nullptr) return;
  const HotVector<Candidate>& listed = attribution->standings.listed;
  encode_identity(attribution->waited_on, out);
  out.varint((listed.size() - 1) << 1 | (attribution->standings.tie_overflow ? 1U : 0U));
  out.id(listed.front().arrival.op);
  for (const Candidate& candidate : listed) out.id(candidate.arrival.node);
}

BarrierOutcome BarrierOutcome::decode(std::string_view bytes) {
  ByteReader in(bytes);
  BarrierOutcome outcome{Values::decode(in)};
  if (in.done()) return outcome;
  outcome.waited_on = decode_identity(in);
  const std::uint64_t header = in.at_most(outcome.ties.size() << 1 | 1);
  outcome.tie_count = header >> 1;
  outcome.more_ties = (header & 1) != 0;
  outcome.ready_last.op = in.id<OpId>();
  outcome.ready_last.node = in.node();
  for (std::size_t i = 0; i < outcome.tie_count; ++i) outcome.ties[i] = in.node();
  return outcome;
}

}  // namespace lastin
