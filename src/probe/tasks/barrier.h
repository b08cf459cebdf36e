// A barrier of lastin's own runtime: arrivals wait for events, and triggers release them.
#pragma once

#include "probe/tasks/barrier_endpoint.h"
#include "probe/tasks/departures.h"
#include "probe/tasks/scheduler.h"

namespace lastin {

class BarrierState final : public BarrierEndpoint {
 public:
  // How far an op may arrive ahead of the barrier before it is slowed down.
  static constexpr std::uint64_t kMaxAhead = 4'096;
  // From here on its spawned successor is too, and so is one whose arrival still waits.
  static constexpr std::uint64_t kFarAhead = 65'536;
  // The program's own thread cannot be slowed down, so an arrival this far ahead fails the run.
  static constexpr std::uint64_t kMaxOpen = 1U << 20;

  BarrierState(BarrierId id, Core& core, Scheduler& scheduler)
      : BarrierEndpoint(id, core, core.mesh()), scheduler_(scheduler) {}

  // Misuse throws std::invalid_argument. A thread of the program's own gives the time of its call,
  // by raw_now(), since it may have had to wait for the node.
  void arrive(Generation generation, std::span<const double> values, const EventPtr& after,
              std::optional<LocalTime> called);
  EventPtr triggered(Generation generation);

  // For a node that will not arrive again.
  void add_missed_to(Departures& departures, NodeId self) const;
  // Visits the triggers that are awaited here, and that need a node that has left.
  using VisitMissed = std::function<void(const EventState& trigger, const Departures::Lack&)>;
  void each_missed(const Departures& departures, const VisitMissed& visit) const;

 private:
  struct Arrival;

  EventPtr perform(const Arrival& arrival, const Origin& end);
  EventPtr brake(Generation generation);
  void on_trigger(const Trigger& trigger) override;

  Scheduler& scheduler_;
  HotMap<Generation, EventPtr> awaited_;
};

}  // namespace lastin
