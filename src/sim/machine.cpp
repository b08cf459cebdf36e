#include "sim/machine.h"

#include <stdexcept>
#include <utility>

namespace lastin::sim {

Machine::Machine(const NodeConfig& config, World& world)
    : SimulatedHost(config.self, world), node_(config, *this) {
  leave();
}

SimTime Machine::spend(Nanos length_ns) {
  spent_ns_ += length_ns;
  const SimTime end = faults_.running_at(true_time());
  return end < faults_.death() ? end : SimTime::never();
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
  queue_.set_alarm(self_, now_);
  if (world_.observer != nullptr) world_.observer->slept();
}

void Machine::wait(EventState& /*event*/) {
  throw std::logic_error("a simulated node cannot block: spawn an op after the event instead");
}

void Machine::work() {
  while (Task* task = node_.begin_op()) {
    node_.run_body(*task);
    expect({.at = now_ + std::exchange(spent_ns_, 0), .kind = Kind::op_end, .task = task});
  }
}

}  // namespace lastin::sim
