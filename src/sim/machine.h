// A production Node in virtual time: this is its clock, its socket and its workers.
#pragma once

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
  std::vector<Agenda> agendas;
  std::optional<SimTime> standing_at;  // Empty while the simulation runs.

  // Small blocks are dealt out in turn, since a model's groups of nodes are busy at different
  // times.
  [[nodiscard]] Agenda& agenda_of(NodeId node) { return agendas[raw(node) / 8 % agendas.size()]; }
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

  // Handles the agenda's first happening, which is this node's, and the others of that instant.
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

  void handle(const Happening& happening);
  [[nodiscard]] Stamp place(SimTime stamped) const;
  void advance(SimTime time);
  void start_ops();
  void set_timer();

  World& world_;
  Agenda& agenda_;
  NodeId self_;
  NodeClock clock_;
  Mishaps mishaps_;
  SimTime now_;
  ClockReading reading_;
  ClockReading reading_before_;          // At the last wake, when the socket was seen to be empty.
  SimTime woken_at_ = SimTime::never();  // The last wake that leave() asked for.
  Nanos spent_ns_ = 0;
  std::uint64_t serial_ = 0;
  LocalTime timer_ = LocalTime::never();  // The earliest that is on the agenda.
  bool running_ = true;
  bool killed_ = false;
  Traffic traffic_;
  Node node_;  // Last, since it may use its host at once.
};

}  // namespace lastin::sim
