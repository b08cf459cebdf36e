#include "sim/mishaps.h"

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

Mishaps::Mishaps(const Conditions& conditions, NodeId self)
    : links_(conditions.links),
      pauses_(conditions.pauses),
      dice_(Dice(conditions.seed).fork("datagrams").fork(raw(self))),
      link_dice_(Dice(conditions.seed).fork("links").fork(raw(self))),
      pause_dice_(Dice(conditions.seed).fork("pauses").fork(raw(self))) {
  std::ranges::copy_if(conditions.faults, std::back_inserter(faults_),
                       [&](const Fault& fault) { return fault.node == self; });
  for (const Fault& fault : faults_) {
    if (fault.kind == FaultKind::kill || fault.kind == FaultKind::vanish) {
      death_ = std::min(death_, fault.from);
    }
  }
}

SimTime Mishaps::end_of_pause(SimTime time) const {
  for (const Fault& fault : faults_) {
    if (strikes(fault, FaultKind::pause, time)) return fault.until;
  }
  if (pauses_.most_ns == 0 || time.ns < 0) return time;
  const Nanos period = time.ns / pauses_.every_ns;
  Dice dice = pause_dice_.fork(static_cast<std::uint64_t>(period));
  const Nanos length_ns = dice.up_to(pauses_.most_ns);
  const SimTime from{period * pauses_.every_ns + dice.up_to(pauses_.every_ns - length_ns)};
  return time < from ? time : std::max(time, from + length_ns);
}

SimTime Mishaps::running_at(SimTime time) const {
  for (SimTime end = end_of_pause(time); end != time; end = end_of_pause(time)) {
    time = end;
    if (time == SimTime::never()) break;
  }
  return time;
}

bool Mishaps::cut_off(NodeId peer, SimTime time) const {
  return std::ranges::any_of(
      faults_, [&](const Fault& fault) { return strikes(fault, FaultKind::cut, time, peer); });
}

int Mishaps::copies(NodeId to, SimTime departure) {
  if (cut_off(to, departure) || dice_.chance(links_.loss_percent)) return 0;
  return dice_.chance(links_.duplicate_percent) ? 2 : 1;
}

SimTime Mishaps::arrival(NodeId to, SimTime departure) {
  Nanos transit_ns = links_.latency_ns + dice_.up_to(links_.jitter_ns);
  if (links_.uneven_ns != 0) transit_ns += link_dice_.fork(raw(to)).up_to(links_.uneven_ns);
  if (dice_.chance(links_.reorder_percent)) transit_ns += dice_.up_to(links_.reorder_ns);
  for (const Fault& fault : faults_) {
    if (strikes(fault, FaultKind::slow, departure, to)) transit_ns += fault.extra_ns;
  }
  return departure + transit_ns;
}

}  // namespace lastin::sim
