// Pairs the departure and arrival times of one edge's transmissions, by number, into its bracket.
#pragma once

#include <array>

#include "clock/bracket.h"
#include "net/datagram.h"

namespace lastin {

class Pairing {
 public:
  explicit Pairing(bool far) : far_(far) {}

  // Numbers the datagram and adds the readings that the peer still lacks, unless some have lately
  // been sent and it lacks none of a stamped transmission.
  void on_send(Datagram& datagram, LocalTime now);
  // The kernel's stamp, which is later and so tighter than the reading in on_send.
  void on_transmit_stamp(std::uint64_t number, LocalTime left);
  // `received` is no earlier than the arrival.
  void on_receive(const Datagram& datagram, LocalTime received);
  // A message that came some other way.
  void on_heard(PeerTime sent, LocalTime received) { bracket_.inbound(sent, received); }
  // The peer has turned out to read this node's clock.
  void on_one_clock() { bracket_ = Bracket::of_one_clock(); }

  [[nodiscard]] const Bracket& bracket() const { return bracket_; }

 private:
  LocalTime quiet_until_{std::numeric_limits<Nanos>::min()};
  bool owes_stamp_ = false;  // In `echo_` or `late_`.
  bool far_;
  Bracket bracket_;
  std::uint64_t transmissions_ = 0;
  std::array<Reading, 8> departures_{};  // By number.
  // Stamped transmissions are kept apart, so that plain ones cannot crowd them out.
  Reading stamped_departure_;
  Reading stamped_arrival_;
  std::optional<Reading> echo_;
  std::optional<Reading> late_;
  std::optional<LocalTime> answered_;  // When the peer first echoed a transmission.
};

}  // namespace lastin
