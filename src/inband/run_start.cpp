#include "inband/run_start.h"

#include <algorithm>

namespace lastin {
namespace {

// The word comes once, so nothing is typical of it, and the nodes' caches are cold.
constexpr Nanos kLeastStartStallNs = 5 * kMilli;
// A damaged message can hold any times.
constexpr Nanos kLongestStartStallNs = Nanos{1} << 50;

}  // namespace

void RunStart::add(const Stall& stall) {
  if (stall.duration_ns < kLeastStartStallNs) return;
  stalls_.add(
      {stall.kind, stall.node, stall.peer, std::min(stall.duration_ns, kLongestStartStallNs)});
}

void RunStart::on_message(const Envelope& envelope, ByteReader& in, NodeId self) {
  // The edge is new, so only what the message surely took counts.
  const LocalTime left = envelope.bracket->to_local(decode_peer_time(in)).bounds.latest;
  const Stalls above = Stalls::decode(in);
  for (const Stall& stall : above.all()) add(stall);
  add({CauseKind::message, envelope.from, self, envelope.received - left});
  received_ = envelope.received;
}

void RunStart::pass_on(NodeId self, LocalTime now, ByteWriter& out) {
  add({CauseKind::relay, self, self, now - received_.value_or(now)});
  encode(now, out);
  stalls_.encode(out);
}

Nanos RunStart::late_ns() const {
  Nanos sum_ns = 0;
  for (const Stall& stall : stalls_.all()) sum_ns += stall.duration_ns;
  return sum_ns;
}

Origin RunStart::origin(Tracer& tracer, LocalTime at) const {
  Origin start{.at = at, .elapsed_ns = late_ns()};
  tracer.add_stalls({}, stalls_, start);
  return start;
}

}  // namespace lastin
