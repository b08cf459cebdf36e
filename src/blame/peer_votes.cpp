#include "blame/peer_votes.h"

#include <algorithm>

namespace lastin {
namespace {

// Far from overflowing, whatever a damaged message holds.
constexpr Nanos kLongestPeerExcessNs = Nanos{1} << 58;

// `excess_ns` gives a peer's by its place among them, the least first.
PeerExcess order_statistics(std::uint64_t peers, auto excess_ns) {
  if (peers == 0) return {};
  const auto at = [&](std::uint64_t place) {
    return std::clamp<Nanos>(excess_ns(place), 0, kLongestPeerExcessNs);
  };
  const Nanos median_ns = at((peers - 1) / 2);
  return {median_ns, at((peers + 1) / 4), median_ns - at(peers / 8)};
}

}  // namespace

PeerExcess PeerExcess::of(std::vector<Nanos> excess_ns) {
  std::ranges::sort(excess_ns);
  return order_statistics(excess_ns.size(), [&](std::uint64_t place) { return excess_ns[place]; });
}

Nanos PeerExcess::common_ns() const {
  return std::min(std::clamp<Nanos>(median_ns, 0, kLongestPeerExcessNs),
                  2 * std::clamp<Nanos>(quartile_ns, 0, kLongestPeerExcessNs));
}

void PeerVotes::add(PeerVote vote, std::uint64_t peers) {
  if (!vote.excess_ns_) {
    without_evidence_ += peers;
  } else if (*vote.excess_ns_ <= 0) {
    on_time_ += peers;
  } else {
    (late_ ? *late_ : late_.emplace()).add(*vote.excess_ns_, peers);
  }
}

void PeerVotes::add(const PeerVotes& others) {
  on_time_ += others.on_time_;
  without_evidence_ += others.without_evidence_;
  if (others.late_) (late_ ? *late_ : late_.emplace()).merge(*others.late_);
}

PeerExcess PeerVotes::excess() const {
  const std::uint64_t known = on_time_ + late();
  const auto known_ns = [&](std::uint64_t place) -> Nanos {
    if (place < on_time_) return 0;
    return late_ && place < known ? late_->nth_ns(place - on_time_) : kLongestPeerExcessNs;
  };
  const std::uint64_t peers = known + without_evidence_;
  PeerExcess least = order_statistics(peers, [&](std::uint64_t place) {
    return place < without_evidence_ ? 0 : known_ns(place - without_evidence_);
  });
  if (without_evidence_ == 0) return least;
  least.spread_ns = order_statistics(known, known_ns).spread_ns;
  least.doubt_ns = order_statistics(peers, known_ns).common_ns() - least.common_ns();
  return least;
}

void PeerVotes::encode(ByteWriter& out) const {
  out.varint(on_time_);
  out.varint(without_evidence_);
  out.u8(late_ ? 1 : 0);
  if (late_) late_->encode(out);
}

PeerVotes PeerVotes::decode(ByteReader& in) {
  PeerVotes votes;
  votes.on_time_ = in.at_most(kMaxNodes);
  votes.without_evidence_ = in.at_most(kMaxNodes);
  if (in.u8() != 0) votes.late_ = LogHistogram::decode(in);
  return votes;
}

}  // namespace lastin
