// A production Node in virtual time: this is its clock, its socket and its workers.
#pragma once

#include <deque>
#include <optional>

#include "runtime/executor.h"
#include "runtime/host.h"
#include "runtime/node.h"
#include "sim/agenda.h"
#include "sim/mishaps.h"
#include "sim/node_clock.h"
#include "sim/observer.h"

namespace lastin::sim {

// What all machines share.
struct World {
  Conditions conditions;
  RecordSink* sink = nullptr;  // Thread-safe.
  Observer* observer = nullptr;
  Deal deal;
  std::optional<SimTime> standing_at;  // Empty while the simulation runs.
  std::deque<Agenda> agendas;

  [[nodiscard]] Agenda& agenda_of(NodeId node) { return agendas[deal.agenda_of(node)]; }
};

struct Traffic {
  std::uint64_t sent = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t wakes = 0;
  std::size_t largest_bytes = 0;
  bool operator==(const Traffic&) const = default;
};

// The profiler and the runtime take no virtual time. Only ops do, by calling spend().
class Machine final : public Host, public Executor {
 public:
  Machine(const NodeConfig& config, World& world);

  // For an op's body: the op lasts this much longer. Returns its end, which a pause can put off,
  // or never() if the node is killed first.
  SimTime spend(Nanos length_ns);
  [[nodiscard]] SimTime true_time() const { return now_ + spent_ns_; }

  // Handles all that happens at its next instant on the agenda.
  void wake();
  // Before the run.
  void expect(Happening happening);

  [[nodiscard]] bool running() const { return running_; }
  [[nodiscard]] bool killed() const { return killed_; }
  [[nodiscard]] const std::optional<Failure>& failure() const { return node_.failure(); }
  [[nodiscard]] const Traffic& traffic() const { return traffic_; }
  [[nodiscard]] const NodeClock& clock() const { return clock_; }

  LocalTime now() override { return reading_.local.latest; }
  void transmit(NodeId to, std::string_view datagram, std::uint64_t stamp) override;
  RecordSink& sink() override { return *world_.sink; }

  // For ops' bodies, and for the simulation's owner while the simulation stands still.
  Node& enter() override;
  void leave() override;
  void wait(EventState& event) override;
  void join() override {}

 private:
  using Kind = Happening::Kind;

  [[nodiscard]] bool due(SimTime at) const;
  void sleep_through(SimTime at, SimTime until);
  void handle(Happening happening);
  [[nodiscard]] Stamp place(SimTime stamped, LocalTime previous) const;
  void advance(SimTime time);
  void start_ops();
  void set_alarm();

  World& world_;
  Agenda& agenda_;
  NodeId self_;
  NodeClock clock_;
  Mishaps mishaps_;
  SimTime now_;
  ClockReading reading_;
  ClockReading reading_before_;  // At the last wake, when the socket was seen to be empty.
  Stamp received_;               // Of the last datagram.
  Nanos spent_ns_ = 0;
  std::uint64_t serial_ = 0;
  LocalTime timer_ = LocalTime::never();
  SimTime alarm_ = SimTime::never();  // When the clock shows `timer_`.
  bool running_ = true;
  bool killed_ = false;
  Traffic traffic_;
  Node node_;  // Last, since it may use its host at once.
};

}  // namespace lastin::sim
