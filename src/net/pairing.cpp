#include "net/pairing.h"

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

// How long datagrams go without readings: a share of the bracket's age, since a young one knows
// little of its rate, up to a limit.
struct Quiet {
  Nanos share_of_age;
  Nanos most_ns;
};
// Between hosts, round trips also tell how slow a link is just now.
constexpr Quiet kFarQuiet{64, 2 * kMilli};
// Within one, a bracket widens by under a microsecond meanwhile. Off the trees it only times mail,
// which is never judged below 250 us, and on them no plain reading is as tight as the last stamp.
constexpr Quiet kNearQuiet{8, 200 * kMilli};

}  // namespace

[[gnu::hot]] void Pairing::on_send(Datagram& datagram, LocalTime now) {
  if (now < quiet_until_ && !datagram.stamped && !owes_stamp_) return;
  owes_stamp_ = false;
  const Quiet quiet = far_ ? kFarQuiet : kNearQuiet;
  if (answered_)
    quiet_until_ = now + std::min(quiet.most_ns, (now - *answered_) / quiet.share_of_age);
  const Reading departure{++transmissions_, now.ns};
  departures_[departure.number % departures_.size()] = departure;
  if (datagram.stamped) stamped_departure_ = departure;
  datagram.sent = departure;
  datagram.echo = std::exchange(echo_, std::nullopt);
  datagram.late = std::exchange(late_, std::nullopt);
}

void Pairing::on_transmit_stamp(std::uint64_t number, LocalTime left) {
  if (number != stamped_departure_.number || left.ns <= stamped_departure_.ns) return;
  stamped_departure_.ns = left.ns;
  late_ = stamped_departure_;
  owes_stamp_ = true;
}

[[gnu::hot]] void Pairing::on_receive(const Datagram& datagram, LocalTime received) {
  if (!datagram.sent) return;
  if (datagram.late && datagram.late->number == stamped_arrival_.number) {
    bracket_.inbound(PeerTime{datagram.late->ns}, LocalTime{stamped_arrival_.ns});
  }
  if (const std::optional<Reading>& echo = datagram.echo) {
    const Reading& departure = echo->number == stamped_departure_.number
                                   ? stamped_departure_
                                   : departures_[echo->number % departures_.size()];
    if (departure.number == echo->number) {
      answered_ = answered_.value_or(received);
      bracket_.outbound(LocalTime{departure.ns}, PeerTime{echo->ns});
      bracket_.round_trip(received.ns - departure.ns, PeerTime{echo->ns},
                          PeerTime{datagram.sent->ns});
    }
  }
  bracket_.inbound(PeerTime{datagram.sent->ns}, received);

  const Reading arrival{datagram.sent->number, received.ns};
  if (datagram.stamped && arrival.number > stamped_arrival_.number) {
    echo_ = stamped_arrival_ = arrival;
    owes_stamp_ = true;
  } else if (!echo_ || echo_->number != stamped_arrival_.number) {
    echo_ = arrival;
  }
}

}  // namespace lastin
