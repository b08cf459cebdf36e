// Points in time. Each clock has its own type, so comparing two nodes' readings does not compile.
#pragma once

#include <compare>
#include <limits>

#include "base/ids.h"

namespace lastin {

template <class Clock>
struct Time {
  Nanos ns = 0;

  static constexpr Time never() { return {std::numeric_limits<Nanos>::max()}; }
  auto operator<=>(const Time&) const = default;
  constexpr Time operator+(Nanos length) const { return {ns + length}; }
  constexpr Time operator-(Nanos length) const { return {ns - length}; }
  constexpr Nanos operator-(Time earlier) const { return ns - earlier.ns; }
};

using LocalTime = Time<struct LocalClock>;  // This node's raw monotonic clock.
using PeerTime = Time<struct PeerClock>;    // That of the node at the other end of an edge.
using WallTime = Time<struct WallClock>;    // This node's wall clock, which stamps packets.

// A moment that is known to lie between two readings of the local clock.
struct Interval {
  LocalTime earliest;
  LocalTime latest;
  [[nodiscard]] constexpr LocalTime middle() const { return earliest + (latest - earliest) / 2; }
  [[nodiscard]] constexpr Nanos error_ns() const { return (latest - earliest + 1) / 2; }
};

// When the kernel handled a packet: the best estimate, and bounds that surely hold.
struct Stamp {
  LocalTime estimate;
  Interval bounds;
  static constexpr Stamp exactly(LocalTime time) { return {time, {time, time}}; }
};

}  // namespace lastin
