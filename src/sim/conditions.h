// The world that simulated nodes live in. docs/simulator.md gives each field as users write it.
#pragma once

#include <optional>
#include <vector>

#include "clock/time.h"

namespace lastin::sim {

// The true time, which no node sees. Faults count from zero, and nodes boot before it.
using SimTime = Time<struct SimClock>;

struct LinkConditions {
  Nanos latency_ns = 2 * kMicro;  // No datagram is faster.
  Nanos uneven_ns = 0;            // Each direction of each pair has a fixed extra of up to this,
  Nanos jitter_ns = 0;            // and each datagram its own.
  Nanos send_ns = 0;              // The longest that a datagram takes to reach its own kernel.
  double loss_percent = 0;
  double duplicate_percent = 0;
  double reorder_percent = 0;  // These datagrams are held back,
  Nanos reorder_ns = 0;        // for up to this long.
};

// Each node draws its own values, within plus or minus these.
struct ClockConditions {
  Nanos offset_ns = 0;
  double drift_ppm = 0;
  double wander_ppm_s = 0;  // How fast the rate moves about within `drift_ppm`.
  double wall_slew_ppm = 0;
  Nanos wall_step_ns = 0;
  Nanos wall_step_every_ns = kSecond;
};

// In each period, each node stops once, for up to `most_ns`.
struct RandomPauses {
  Nanos most_ns = 0;
  Nanos every_ns = kSecond;
};

enum class FaultKind : std::uint8_t {
  pause,         // The process stops. Its kernel still takes and stamps datagrams.
  cut,           // Datagrams to and from the node are lost.
  slow,          // Datagrams from the node take `extra_ns` longer.
  kill,          // The process dies, and the launcher says so.
  vanish,        // It dies, and nobody says so.
  pause_in_send  // It does what is due at `from`, and stops as it hands over a datagram.
};

struct Fault {
  FaultKind kind = FaultKind::pause;
  NodeId node{};
  std::optional<NodeId> peer;  // Confines a cut or a slow link to this other end.
  SimTime from;
  SimTime until = SimTime::never();
  Nanos extra_ns = 0;
};

struct Conditions {
  std::uint64_t seed = 0;
  LinkConditions links;
  ClockConditions clocks;
  RandomPauses pauses;
  std::vector<Fault> faults;
};

}  // namespace lastin::sim
