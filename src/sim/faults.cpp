#include "sim/faults.h"

#include <algorithm>

namespace lastin::sim {
namespace {

bool strikes(const Fault& fault, FaultKind kind, SimTime time) {
  return fault.kind == kind && fault.from <= time && time < fault.until;
}

bool strikes(const Fault& fault, FaultKind kind, SimTime time, NodeId peer) {
  return strikes(fault, kind, time) && fault.peer.value_or(peer) == peer;
}

}  // namespace

Faults::Faults(const Conditions& conditions, NodeId self)
    : links_(conditions.links),
      pauses_(conditions.pauses),
      random_(Random(conditions.seed).fork("datagrams").fork(raw(self))),
      link_random_(Random(conditions.seed).fork("links").fork(raw(self))),
      pause_random_(Random(conditions.seed).fork("pauses").fork(raw(self))) {
  std::ranges::copy_if(conditions.faults, std::back_inserter(faults_),
                       [&](const Fault& fault) { return fault.node == self; });
  for (const Fault& fault : faults_) {
    if (fault.kind == FaultKind::kill || fault.kind == FaultKind::vanish) {
      death_ = std::min(death_, fault.from);
    }
  }
}

SimTime Faults::end_of_pause(SimTime time) const {
  for (const Fault& fault : faults_) {
    if (strikes(fault, FaultKind::pause, time) ||
        (strikes(fault, FaultKind::pause_in_send, time) && time != fault.from)) {
      return fault.until;
    }
  }
  if (pauses_.most_ns == 0 || time.ns < 0) return time;
  const Nanos period = time.ns / pauses_.every_ns;
  Random random = pause_random_.fork(static_cast<std::uint64_t>(period));
  const Nanos length_ns = random.up_to(pauses_.most_ns);
  const SimTime from{period * pauses_.every_ns + random.up_to(pauses_.every_ns - length_ns)};
  return time < from ? time : std::max(time, from + length_ns);
}

SimTime Faults::running_at(SimTime time) const {
  for (SimTime end = end_of_pause(time); end != time; end = end_of_pause(time)) {
    time = end;
    if (time == SimTime::never()) break;
  }
  return time;
}

SimTime Faults::sending_at(SimTime time) const {
  const bool stops = std::ranges::any_of(
      faults_, [&](const Fault& fault) { return strikes(fault, FaultKind::pause_in_send, time); });
  return stops ? running_at(time + 1) : time;
}

bool Faults::cut_off(NodeId peer, SimTime time) const {
  return std::ranges::any_of(
      faults_, [&](const Fault& fault) { return strikes(fault, FaultKind::cut, time, peer); });
}

int Faults::copies(NodeId to, SimTime departure) {
  if (cut_off(to, departure) || random_.chance(links_.loss_percent)) return 0;
  return random_.chance(links_.duplicate_percent) ? 2 : 1;
}

SimTime Faults::arrival(NodeId to, SimTime departure) {
  Nanos transit_ns = links_.latency_ns + random_.up_to(links_.jitter_ns);
  if (links_.uneven_ns != 0) transit_ns += link_random_.fork(raw(to)).up_to(links_.uneven_ns);
  if (random_.chance(links_.reorder_percent)) transit_ns += random_.up_to(links_.reorder_ns);
  for (const Fault& fault : faults_) {
    if (strikes(fault, FaultKind::slow, departure, to)) transit_ns += fault.extra_ns;
  }
  return departure + transit_ns;
}

}  // namespace lastin::sim
