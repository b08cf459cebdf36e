#include "probe/tasks/departure_watch.h"

#include <fmt/format.h>

#include <unordered_set>
#include <utility>

namespace lastin {

void DepartureWatch::on_tick(bool at_rest) {
  rested_ = rested_ && at_rest;
  if (++ticks_ == kTicksToAReview) {
    ticks_ = 0;
    if (std::exchange(rested_, true) && scheduler_.finishing()) leave_if_over();
    if (const auto lack = known_.nodes().empty() ? std::nullopt : find_stuck(known_).wait)
      return core_.fail(lack->node, lack->how);
  }
  if (known_ != told_) tell_neighbours();
}

// It supposes that it has left. If all its work then waits in vain, none can be the first to run.
void DepartureWatch::leave_if_over() {
  const NodeId self = core_.config().self;
  if (known_.nodes().contains(self) || !core_.started() || !core_.mesh().settled({})) return;
  Departures supposed = known_;
  supposed.add(self, std::nullopt);
  barriers_.each([&](const BarrierState& barrier) { barrier.add_missed_to(supposed, self); });
  const Stuck stuck = find_stuck(supposed);
  if (stuck.work < scheduler_.unfinished_work()) return;
  supposed.add(self, stuck.cause);
  known_ = std::move(supposed);
}

DepartureWatch::Stuck DepartureWatch::find_stuck(const Departures& departures) const {
  Stuck stuck;
  std::unordered_set<const EventState*> seen;
  const auto follow = [&](const EventState& first, const Departures::Lack& lack) {
    for (std::vector next{&first}; !next.empty();) {
      const EventState& event = *next.back();
      next.pop_back();
      if (event.is_brake || !seen.insert(&event).second) continue;
      if (event.blocks_thread && !stuck.wait) stuck.wait = departures.origin_of(lack);
      if (event.role != EventState::Role::plain) {
        ++stuck.work;
        if (lack.node != core_.config().self && !stuck.cause)
          stuck.cause = departures.origin_of(lack);
      }
      for (const EventPtr& waiter : event.waiters) next.push_back(waiter.get());
    }
  };
  mail_.each_awaited([&](NodeId from, std::uint64_t tag, const EventState& event) {
    if (!departures.nodes().contains(from)) return;
    follow(event, {from, fmt::format("left its program without sending the message with tag {} "
                                     "that others wait for",
                                     tag)});
  });
  barriers_.each([&](const BarrierState& barrier) { barrier.each_missed(departures, follow); });
  return stuck;
}

void DepartureWatch::tell_neighbours() {
  told_ = known_;
  Mesh& mesh = core_.mesh();
  ByteWriter& out = mesh.compose(MessageType::departures);
  known_.encode(out);
  const Tree& world = core_.config().layout->world();
  if (const auto parent = world.parent(mesh.self())) mesh.send(*parent, out.view());
  for (const NodeId child : world.children(mesh.self())) mesh.send(child, out.view());
}

}  // namespace lastin
