#include "blame/split.h"

#include <algorithm>

namespace lastin {
namespace {

// Far from overflowing, whatever a damaged message holds.
constexpr Nanos kLongestPeerExcessNs = Nanos{1} << 58;
constexpr Nanos kSpreadsOfPeers = 4;
// A few peers can agree by chance.
constexpr Nanos kLeastScatterNs = 2 * kMilli;

Nanos bounded_excess_ns(Nanos ns) { return std::clamp<Nanos>(ns, 0, kLongestPeerExcessNs); }

// Nodes differ in proportion to what they all lost: by 4 to 25% of it.
Nanos scatter_ns(const PeerExcess& peers, Nanos common_ns) {
  const Nanos seen_ns = kSpreadsOfPeers * bounded_excess_ns(peers.spread_ns);
  return std::clamp(std::max(seen_ns, kLeastScatterNs), common_ns / 25, common_ns / 4);
}

}  // namespace

PeerExcess PeerExcess::of(std::vector<Nanos> excess_ns) {
  std::ranges::sort(excess_ns);
  return of(excess_ns.size(), [&](std::size_t place) { return excess_ns[place]; });
}

PeerExcess PeerExcess::of(std::size_t peers, const std::function<Nanos(std::size_t)>& excess_ns) {
  if (peers == 0) return {};
  const auto at = [&](std::size_t place) { return bounded_excess_ns(excess_ns(place)); };
  const Nanos median_ns = at((peers - 1) / 2);
  return {median_ns, at((peers + 1) / 4), median_ns - at(peers / 8)};
}

Nanos PeerExcess::common_ns() const {
  return std::min(bounded_excess_ns(median_ns), 2 * bounded_excess_ns(quartile_ns));
}

Blamed split_excess(const Lateness& run) {
  Nanos left_ns = std::max<Nanos>(run.excess_ns, 0);
  const auto take = [&](Nanos part_ns) {
    part_ns = std::clamp<Nanos>(part_ns, 0, left_ns);
    left_ns -= part_ns;
    return part_ns;
  };
  Blamed parts;
  parts.profiler_ns = take(run.profiler_ns);
  parts.off_core_ns = take(run.off_core_ns);
  parts.common_ns = take(run.job_paused_ns);
  if (!run.peers) {
    parts.unknown_ns = left_ns;
    return parts;
  }
  // The peers' runs hold the pause too, and may hold lost cores as this one does.
  const Nanos lost_alike_ns =
      std::clamp<Nanos>(run.peers->off_core_ns, 0, parts.profiler_ns + parts.off_core_ns);
  const Nanos theirs_ns = take(run.peers->common_ns() - parts.common_ns - lost_alike_ns);
  parts.common_ns += theirs_ns;
  (left_ns < scatter_ns(*run.peers, theirs_ns) ? parts.common_ns : parts.own_ns) += left_ns;
  return parts;
}

}  // namespace lastin
