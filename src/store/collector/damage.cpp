#include "store/collector/damage.h"

#include <bit>
#include <utility>

namespace lastin {

// Past the bound, the scrub that follows each repair finds the rest.
void Damage::add(LogId log, Generation at) {
  constexpr std::size_t kMaxSpots = 65'536;
  if (spots_.size() < kMaxSpots || !first_in(log)) spots_.emplace(log, at);
}

std::optional<Generation> Damage::first_in(LogId log) const {
  const auto spot = spots_.lower_bound({log, Generation{0}});
  return spot != spots_.end() && spot->first == log ? std::optional(spot->second) : std::nullopt;
}

std::optional<Generation> Damage::forget(LogId log, Generation from, Generation end) {
  const auto first = spots_.lower_bound({log, from});
  if (first == spots_.end() || *first >= Spot(log, end)) return std::nullopt;
  const Generation at = first->second;
  spots_.erase(first, spots_.lower_bound({log, end}));
  peers_.erase(log);
  return at;
}

void Damage::forget_deleted(const ReplicaIndex& index) {
  const auto deleted = [&](const auto& of_log) { return index.find(of_log.first) == nullptr; };
  std::erase_if(spots_, deleted);
  std::erase_if(peers_, deleted);
  std::erase_if(unreadable_, deleted);
  std::erase_if(contradicted_, deleted);
}

std::uint64_t Damage::add_report(Reports& reports, Slot peer, Spot spot) {
  auto& [at, peers] = reports[spot.first];
  if (std::exchange(at, spot.second) != spot.second) peers = 0;
  return peers |= 1ULL << raw(peer);
}

std::uint64_t Damage::note_unreadable(Slot peer, Spot spot) {
  return add_report(unreadable_, peer, spot);
}

bool Damage::note_contradicted(Slot peer, Spot end) {
  const bool by_both = !std::has_single_bit(add_report(contradicted_, peer, end));
  if (by_both) contradicted_.erase(end.first);
  return by_both;
}

std::optional<Extent> Damage::hopeless(const Reply& reply, const Slice& theirs) {
  const std::optional<Generation> at = first_in(theirs.log.id);
  if (!at) return std::nullopt;
  std::map<Slot, Extent>& extents = peers_[theirs.log.id];
  extents[reply.state.slot] = theirs.extent;
  if (!reply.problem.empty() || !reply.state.sure_of(theirs.log)) extents.erase(reply.state.slot);
  if (extents.size() < kReplicas - 1) return std::nullopt;
  const Extent& one = extents.begin()->second;
  const Extent& other = extents.rbegin()->second;
  const Extent& further = one.end < other.end ? other : one;
  // If it ends sooner, the peers are yet to fetch the whole entries before the damage.
  return further.end == *at ? std::optional(further) : std::nullopt;
}

}  // namespace lastin
