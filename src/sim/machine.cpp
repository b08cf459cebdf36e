#include "sim/machine.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace lastin::sim {

Machine::Machine(const NodeConfig& config, World& world)
    : world_(world),
      agenda_(world.agenda_of(config.self)),
      self_(config.self),
      clock_(world.conditions.clocks, Dice(world.conditions.seed).fork("clocks").fork(raw(self_))),
      mishaps_(world.conditions, self_),
      now_(world.standing_at.value()),
      reading_(clock_.read(now_)),
      reading_before_(reading_),
      node_(config, *this) {
  leave();
  if (mishaps_.death() != SimTime::never()) expect({.at = mishaps_.death(), .kind = Kind::death});
}

void Machine::expect(Happening happening) {
  happening.node = self_;
  happening.serial = ++serial_;
  agenda_.post(agenda_, std::move(happening));
}

SimTime Machine::spend(Nanos length_ns) {
  spent_ns_ += length_ns;
  const SimTime end = mishaps_.running_at(true_time());
  return end < mishaps_.death() ? end : SimTime::never();
}

void Machine::advance(SimTime time) {
  if (time == now_) return;
  now_ = time;
  reading_ = clock_.read(time);
}

Node& Machine::enter() {
  if (world_.standing_at) {
    advance(*world_.standing_at);
    if (world_.observer != nullptr) world_.observer->woke(self_, now_);
  }
  return node_;
}

void Machine::leave() {
  if (!world_.standing_at || woken_at_ == now_) return;
  woken_at_ = now_;
  expect({.at = now_, .kind = Kind::timer});
}

void Machine::wait(EventState& /*event*/) {
  throw std::logic_error("a simulated node cannot block: spawn an op after the event instead");
}

void Machine::wake() {
  const SimTime at = agenda_.first()->at;
  const SimTime running_at = mishaps_.running_at(at);
  const auto due = [&] {
    const Happening* first = agenda_.first();
    return first != nullptr && first->at == at && first->node == self_;
  };
  if (running_ && agenda_.first()->kind == Kind::death) {
    running_ = false;
    killed_ = true;
  }
  if (!running_ || running_at != at) {
    // Where the stamps can be trusted, the order of reading is made misleading.
    const ClockConditions& clocks = world_.conditions.clocks;
    const bool steady = clocks.wall_step_ns == 0 && clocks.wall_slew_ppm == 0;
    while (due()) {
      Happening happening = agenda_.pop();
      happening.at = running_at;
      if (steady) happening.socket = happening.peer;
      if (running_) agenda_.post(agenda_, std::move(happening));
    }
    return;
  }

  if (world_.observer != nullptr) world_.observer->woke(self_, at);
  ++traffic_.wakes;
  advance(at);
  while (due()) handle(agenda_.pop());
  reading_before_ = reading_;
  if (node_.next_timer() <= now()) node_.on_timer();
  start_ops();
  node_.flush();
  start_ops();
  running_ = !node_.stopped();
  set_timer();
  if (world_.observer != nullptr) world_.observer->slept();
}

void Machine::handle(const Happening& happening) {
  switch (happening.kind) {
    case Kind::transmit_stamp:
      node_.on_transmit_stamp(happening.peer, happening.stamp, place(happening.stamped));
      break;
    case Kind::datagram:
      if (mishaps_.cut_off(happening.peer, happening.stamped)) break;
      ++traffic_.received;
      traffic_.received_bytes += happening.datagram.size();
      if (world_.observer != nullptr) {
        world_.observer->received(self_, happening.peer, happening.datagram, happening.stamped,
                                  now_);
      }
      node_.on_datagram(happening.datagram, place(happening.stamped));
      break;
    case Kind::exit_notice:
      node_.on_exit_notice(happening.peer, "was killed by signal 9");
      break;
    case Kind::op_end:
      node_.end_op(happening.task);
      break;
    case Kind::timer:
      if (timer_ <= now()) timer_ = LocalTime::never();
      break;
    case Kind::death:
      break;
  }
}

Stamp Machine::place(SimTime stamped) const {
  const WallTime wall = stamped == now_ ? reading_.wall : clock_.read(stamped).wall;
  return place_stamp(wall, reading_before_, reading_);
}

void Machine::start_ops() {
  while (Task* task = node_.begin_op()) {
    Node::run_body(*task);
    expect({.at = now_ + std::exchange(spent_ns_, 0), .kind = Kind::op_end, .task = task});
  }
}

// A timer that has moved later stays on the agenda, and the wake that it causes sets the next.
void Machine::set_timer() {
  const LocalTime wanted = node_.next_timer();
  if (wanted >= timer_) return;
  timer_ = wanted;
  expect({.at = wanted <= now() ? now_ + 1 : clock_.when(wanted), .kind = Kind::timer});
}

void Machine::transmit(NodeId to, std::string_view datagram, std::uint64_t stamp) {
  ++traffic_.sent;
  traffic_.sent_bytes += datagram.size();
  traffic_.largest_bytes = std::max(traffic_.largest_bytes, datagram.size());
  const SimTime departure = mishaps_.departure(now_);
  if (stamp != 0) {
    expect({.at = departure,
            .kind = Kind::transmit_stamp,
            .peer = to,
            .stamped = departure,
            .stamp = stamp});
  }
  for (int copies = mishaps_.copies(to, departure); copies > 0; --copies) {
    const SimTime arrival = mishaps_.arrival(to, departure);
    agenda_.post(world_.agenda_of(to), {.at = arrival,
                                        .node = to,
                                        .kind = Kind::datagram,
                                        .peer = self_,
                                        .serial = ++serial_,
                                        .stamped = arrival,
                                        .datagram = std::string(datagram)});
  }
}

}  // namespace lastin::sim
