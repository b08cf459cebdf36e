#include "probe/capi/root_clock.h"

#include <cstdlib>

namespace lastin {
namespace {

// Two clocks at their limits drift apart by a millisecond in this time.
constexpr Nanos kRootClockPeriodNs = kSecond;
constexpr Nanos kDriftDivisor = 990;
// A record with a time beyond this would read as damaged. Only wrong bounds lead there.
constexpr Nanos kLatestNs = Nanos{1} << 58;

}  // namespace

std::optional<RootClock::Offset> RootClock::offset_at(LocalTime time) const {
  if (is_root_) return Offset{time};
  if (!offset_) return std::nullopt;
  const Nanos drift_ns = std::abs(time - offset_->at) / kDriftDivisor + 1;
  return Offset{time, offset_->least_ns - drift_ns, offset_->most_ns + drift_ns};
}

void RootClock::tell_children() {
  const std::optional<Offset> offset = offset_at(post_.now());
  if (!offset) return;
  ByteWriter& out = post_.compose(MessageType::root_clock);
  encode(offset->at, out);
  out.zigzag(offset->at.ns + offset->least_ns);
  out.zigzag(offset->at.ns + offset->most_ns);
  for (const NodeId child : children_) post_.send(child, out.view());
}

void RootClock::on_started() {
  if (!is_root_) return;
  due_ = post_.now() + kRootClockPeriodNs;
  tell_children();
}

void RootClock::on_tick(LocalTime now) {
  if (now >= due_) on_started();
}

void RootClock::on_message(const Envelope& envelope, ByteReader& in) {
  const Interval told = envelope.bracket->to_local(decode_peer_time(in)).bounds;
  offset_ = {told.latest, in.span_ns() - told.latest.ns, in.span_ns() - told.earliest.ns};
  offset_->most_ns += (told.latest - told.earliest) / kDriftDivisor;
  tell_children();
}

std::optional<Nanos> RootClock::latest_root_ns(LocalTime time) const {
  const std::optional<Offset> offset = offset_at(time);
  if (!offset || std::abs(time.ns + offset->most_ns) > kLatestNs) return std::nullopt;
  return time.ns + offset->most_ns;
}

std::optional<LocalTime> RootClock::latest_local(Nanos root_ns) const {
  const std::optional<Offset> offset = offset_at({root_ns - offset_.value_or(Offset{}).least_ns});
  return offset ? std::optional(LocalTime{root_ns - offset->least_ns}) : std::nullopt;
}

}  // namespace lastin
