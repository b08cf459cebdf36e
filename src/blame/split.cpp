#include "blame/split.h"

#include <algorithm>

namespace lastin {
namespace {

constexpr Nanos kSpreadsOfPeers = 4;
// A few peers can agree by chance.
constexpr Nanos kLeastScatterNs = 2 * kMilli;

// Nodes differ in proportion to what they all lost: by 4 to 25% of it.
Nanos scatter_ns(const PeerExcess& peers, Nanos common_ns) {
  const Nanos seen_ns = kSpreadsOfPeers * std::clamp<Nanos>(peers.spread_ns, 0, common_ns / 4);
  return std::clamp(std::max(seen_ns, kLeastScatterNs), common_ns / 25, common_ns / 4);
}

}  // namespace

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
  const Nanos alike_ns = scatter_ns(*run.peers, theirs_ns);
  if (left_ns < alike_ns) parts.common_ns += take(left_ns);
  const Nanos doubt_ns = take(run.peers->doubt_ns);
  (doubt_ns < alike_ns ? parts.common_ns : parts.unknown_ns) += doubt_ns;
  const bool stands_out = doubt_ns == 0 || left_ns >= scatter_ns(*run.peers, theirs_ns + doubt_ns);
  (stands_out ? parts.own_ns : parts.unknown_ns) += left_ns;
  return parts;
}

}  // namespace lastin
