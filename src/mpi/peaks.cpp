#include "mpi/peaks.h"

#include <algorithm>
#include <utility>

#include "chain/tracer.h"

namespace lastin::mpi {
namespace {

constexpr std::size_t kMaxStairs = 32;
constexpr std::size_t kMaxParked = 1'024;
constexpr std::uint64_t kScoutedLinks = 500;
constexpr Nanos kLeastScoutedNs = kMilli;

}  // namespace

Peak Peaks::peak_of(const RingEntry& entry, NodeId node) {
  return {{CauseKind::op, node, node, entry.duration_ns, entry.typical_ns},
          entry.kind->id,
          entry.id,
          {0, entry.trail.end.at_ns}};
}

void Peaks::add(const Peak& peak) {
  const auto hides = [](const Peak& a, const Peak& b) {
    return a.end.at_ns >= b.end.at_ns && excess_ns(a.what) >= excess_ns(b.what);
  };
  if (std::ranges::any_of(stairs_, [&](const Peak& other) { return hides(other, peak); })) return;
  std::erase_if(stairs_, [&](const Peak& other) { return hides(peak, other); });
  if (stairs_.size() == kMaxStairs) stairs_.pop_back();
  const auto at = [](const Peak& one) { return one.end.at_ns; };
  stairs_.insert(std::ranges::upper_bound(stairs_, at(peak), {}, at), peak);
}

void Peaks::waited(OpRef from, Nanos length_ns, Nanos at_ns) {
  // A delay that this rank then spent waiting anyway did not hold anything up.
  std::erase_if(stairs_, [&](const Peak& peak) {
    return peak.end.at_ns <= at_ns - length_ns && excess_ns(peak.what) <= length_ns;
  });
  if (length_ns < kLeastScoutedNs) return;
  const Nanos halvings = std::clamp<Nanos>((at_ns - longest_wait_at_ns_) / kSecond, 0, 62);
  const Nanos usual_ns = longest_wait_ns_ >> halvings;
  if (length_ns <= usual_ns) return;
  longest_wait_ns_ = length_ns;
  longest_wait_at_ns_ = at_ns;
  send(from.node, {post_.self(), from.op, length_ns / 2, kScoutedLinks});
}

void Peaks::summarise(Nanos since_ns, Trail& trail) const {
  for (const Peak& peak : stairs_) {
    if (peak.end.at_ns > since_ns && peak.end.at_ns < trail.end.at_ns) trail.add(peak, {});
  }
}

void Peaks::send(NodeId to, const Scout& scout) {
  ByteWriter& out = compose(post_, Note::scout);
  out.id(scout.home);
  out.id(scout.next);
  out.zigzag(scout.least_excess_ns);
  out.varint(scout.links_left);
  post_.route(to, out.view());
}

void Peaks::on_scout(ByteReader& in) {
  follow({in.node(), in.id<OpId>(), in.span_ns(), in.at_most(kScoutedLinks)});
}

void Peaks::resume() {
  for (const Scout& scout : std::exchange(parked_, {})) follow(scout);
}

Peak Peaks::decode(ByteReader& in) {
  return {decode_stall(in), in.id<KindId>(), in.id<OpId>(), {0, in.span_ns()}};
}

void Peaks::follow(Scout scout) {
  while (scout.links_left > 0) {
    const RingEntry* entry = ring_.find(scout.next);
    if (entry == nullptr) return;
    if (entry->pending) {
      if (parked_.size() < kMaxParked) parked_.push_back(scout);
      return;
    }
    Peak peak = peak_of(*entry, post_.self());
    if (!entry->unusual) peak.what = {};
    if (const auto& stalls = entry->release.stalls) {
      for (const Stall& stall : stalls->rest.all()) {
        if (excess_ns(stall) > excess_ns(peak.what)) peak = {.what = stall, .end = peak.end};
      }
    }
    if (excess_ns(peak.what) >= scout.least_excess_ns) {
      ByteWriter& out = compose(post_, Note::peak);
      lastin::encode(peak.what, out);
      out.id(peak.kind);
      out.id(peak.op);
      out.zigzag(peak.end.at_ns);
      return post_.route(scout.home, out.view());
    }
    --scout.links_left;
    scout.next = entry->release.from.op;
    if (entry->release.from.node != post_.self()) return send(entry->release.from.node, scout);
  }
}

}  // namespace lastin::mpi
