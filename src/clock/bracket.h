// Bounds on the offset between this node's clock and one peer's, from the fact that no message
// arrives before it left. They hold for clocks within 500 ppm whose rates change by at most 1 ppm
// a second.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "clock/time.h"

namespace lastin {

class Bracket {
 public:
  // Of the offset between two clocks, each at its limit.
  static constexpr double kMaxRateChangePerNs = 2.01e-15;

  // For a peer that is known to read the very same clock.
  static Bracket of_one_clock() {
    Bracket bracket;
    bracket.one_clock_ = true;
    return bracket;
  }

  // Each takes a time no later than the departure, and a time no earlier than the arrival.
  void inbound(PeerTime sent, LocalTime received);
  void outbound(LocalTime sent, PeerTime received);
  // An answer came `elapsed_ns` after its message left. The peer had it from `came` to `answered`.
  void round_trip(Nanos elapsed_ns, PeerTime came, PeerTime answered);

  // Moves a moment onto the local clock. Its true time lies at most `before_ns` before and
  // `after_ns` after `moment`. Needs one inbound message; without an outbound one as well, the
  // bounds reach an hour back.
  [[nodiscard]] Stamp to_local(PeerTime moment, Nanos before_ns = 0, Nanos after_ns = 0) const;
  // How long a message took: no less than it surely did, and otherwise half a recent round trip,
  // since a link that is always slow cannot be told from an offset.
  [[nodiscard]] Nanos transit_ns(PeerTime sent, LocalTime received) const;

 private:
  // The offset is local minus peer. Side 0 bounds it from above, and side 1 its negation.
  struct Bound {
    PeerTime at;
    Nanos offset_ns = 0;
  };
  struct Side {
    // The tightest bound for now, then two that were the tightest earlier.
    std::optional<std::array<Bound, 3>> bounds;
    PeerTime born;
    PeerTime rotated;
    double rate = 1;  // The side's offset grows no faster than this, at `rate_at`.
    PeerTime rate_at;
  };

  void add(std::size_t side, Bound bound);
  void learn_rate(std::size_t side, Bound bound);
  [[nodiscard]] double rate_between(std::size_t side, PeerTime from, PeerTime to) const;
  [[nodiscard]] Nanos aged(std::size_t side, Bound bound, PeerTime at) const;
  [[nodiscard]] std::optional<Nanos> limit(std::size_t side, PeerTime at) const;

  std::array<Side, 2> sides_;
  // The shortest of the current and of the previous run of round trips.
  std::array<Nanos, 2> round_trip_ns_{};
  std::uint64_t round_trips_ = 0;
  bool one_clock_ = false;
};

}  // namespace lastin
