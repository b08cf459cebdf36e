// The record that rides up a combining tree, and the part of it that rides back down.
#pragma once

#include <array>

#include "arrival/latest_arrival.h"

namespace lastin {

// The application's own reduction.
struct Values {
  static constexpr std::size_t kMax = 8;

  std::array<double, kMax> numbers{};
  std::size_t count = 0;

  void encode(ByteWriter& out) const;
  static Values decode(ByteReader& in);
};

// The arrival whose message completed a count, and what it met on its way up.
struct Completer {
  OpRef arrival;
  EventId precondition{};
  Nanos ready_ns = 0;  // On its own node's clock, since the run's start.
  NodeId held_by{};
  Nanos held_ns = 0;
  Stalls stalls;
  // Not zero if `arrival` is none, but a late op that kept a combiner from reading: where on the
  // path that ended. It is what the combiner's stall was, and has no precondition.
  Nanos busy_until_ns = 0;

  void encode(ByteWriter& out) const;
  static Completer decode(ByteReader& in);
};

// What a subtree knows of one generation.
struct Attribution {
  Completer waited_on;
  Standings standings;
  PathSummary summary;  // That of the first of the standings.
  LocalTime completed;  // When its latest part came to this node.
};

// What every subscriber learns. Its encoding is passed on and kept unchanged.
struct BarrierOutcome {
  Values values;
  // The rest is empty with profiling off.
  Completer waited_on;  // Without stalls.
  OpRef ready_last;
  std::array<NodeId, Standings::kMaxListed - 1> ties{};
  std::size_t tie_count = 0;
  bool more_ties = false;

  static void encode(const Values& values, const Attribution* attribution, ByteWriter& out);
  static BarrierOutcome decode(std::string_view bytes);
};

}  // namespace lastin
