#include "agent/walk/interrupts.h"

#include <algorithm>

namespace lastin::agent {

bool were_neighbours_interrupted(Ranks& host, Rank& rank, std::uint16_t lane, const Stretch& run,
                                 Nanos late_ns) {
  constexpr std::uint64_t kMostEntriesRead = 128;
  std::deque<Rank>& ranks = host.all();
  const auto own = static_cast<std::size_t>(
      std::ranges::lower_bound(ranks, rank.id(), {}, &Rank::id) - ranks.begin());
  std::array<Rank*, 2> next{};
  const std::span neighbours = std::span(next).first(std::min(next.size(), ranks.size() - 1));
  for (std::size_t place = own; Rank * &neighbour : neighbours) {
    neighbour = &ranks[++place % ranks.size()];
    if (lane >= neighbour->lanes().size()) return false;
    neighbour->lanes()[lane].prepare(run.to);
  }
  const OpKind* const kind = rank.op(run.op).kind;
  const auto was_late = [&](Rank* neighbour) {
    bool late = false;
    neighbour->lanes()[lane].each_work(
        run.from, run.to, kMostEntriesRead,
        [&](timeline::OpIndex op) { return neighbour->known_kind(op) == kind; },
        [&](const LaneHistory::Run& theirs) {
          late = theirs.from < run.to && theirs.to - theirs.from >= late_ns;
          return !late;
        });
    return late;
  };
  return !neighbours.empty() && std::ranges::all_of(neighbours, was_late);
}

}  // namespace lastin::agent
