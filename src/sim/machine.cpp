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
  if (!world_.standing_at) return;
  agenda_.set_alarm(self_, now_);
  if (world_.observer != nullptr) world_.observer->slept();
}

void Machine::wait(EventState& /*event*/) {
  throw std::logic_error("a simulated node cannot block: spawn an op after the event instead");
}

bool Machine::due(SimTime at) const {
  const Happening* first = agenda_.first(self_);
  return first != nullptr && first->at == at;
}

// Puts off what is due `at`, or with `until` never, forgets it.
void Machine::sleep_through(SimTime at, SimTime until) {
  // Where the stamps can be trusted, the order of reading is made misleading.
  const ClockConditions& clocks = world_.conditions.clocks;
  const bool steady = clocks.wall_step_ns == 0 && clocks.wall_slew_ppm == 0;
  while (due(at)) {
    Happening happening = agenda_.pop(self_);
    happening.at = until;
    if (steady) happening.socket = happening.peer;
    if (until != SimTime::never()) agenda_.post(agenda_, std::move(happening));
  }
  agenda_.set_alarm(self_, until);
}

void Machine::wake() {
  const SimTime at = agenda_.next(self_);
  if (running_ && at >= mishaps_.death()) {
    running_ = false;
    killed_ = true;
  }
  const SimTime running_at = running_ ? mishaps_.running_at(at) : SimTime::never();
  if (running_at != at) return sleep_through(at, running_at);

  if (world_.observer != nullptr) world_.observer->woke(self_, at);
  ++traffic_.wakes;
  advance(at);
  while (due(at)) handle(agenda_.pop(self_));
  reading_before_ = reading_;
  if (node_.next_timer() <= now()) node_.on_timer();
  start_ops();
  node_.flush();
  start_ops();
  running_ = !node_.stopped();
  set_alarm();
  if (world_.observer != nullptr) world_.observer->slept();
}

void Machine::handle(Happening happening) {
  switch (happening.kind) {
    case Kind::transmit_stamp:
      node_.on_transmit_stamp(happening.peer, happening.stamp,
                              place(happening.stamped, reading_before_.local.earliest));
      break;
    case Kind::datagram:
      if (mishaps_.cut_off(happening.peer, happening.stamped)) break;
      ++traffic_.received;
      traffic_.received_bytes += happening.datagram.size();
      if (world_.observer != nullptr) {
        world_.observer->received(self_, happening.peer, happening.datagram, happening.stamped,
                                  now_);
      }
      received_ = place(happening.stamped, received_.estimate);
      node_.on_datagram(happening.datagram, received_);
      agenda_.recycle(std::move(happening.datagram));
      break;
    case Kind::exit_notice:
      node_.on_exit_notice(happening.peer, "was killed by signal 9");
      break;
    case Kind::op_end:
      node_.end_op(happening.task);
      break;
    case Kind::death:
      break;
  }
}

Stamp Machine::place(SimTime stamped, LocalTime previous) const {
  const WallTime wall = stamped == now_ ? reading_.wall : clock_.read(stamped).wall;
  return place_stamp(wall, reading_before_, reading_, previous);
}

void Machine::start_ops() {
  while (Task* task = node_.begin_op()) {
    node_.run_body(*task);
    expect({.at = now_ + std::exchange(spent_ns_, 0), .kind = Kind::op_end, .task = task});
  }
}

void Machine::set_alarm() {
  if (const LocalTime timer = node_.next_timer(); timer != timer_) {
    timer_ = timer;
    alarm_ = clock_.when(timer);
  }
  agenda_.set_alarm(self_, std::max(alarm_, now_ + 1));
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
                                        .datagram = agenda_.copy(datagram)});
  }
}

}  // namespace lastin::sim
