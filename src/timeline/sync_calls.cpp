#include "timeline/sync_calls.h"

namespace lastin::timeline {
namespace {

// Some milliseconds of a solver, which is longer than a message between agents takes.
constexpr std::uint64_t kLatestEntries = 768;

}  // namespace

void read_sync_calls(const Lane& lane, std::vector<SyncCall>& calls) {
  const std::size_t before = calls.size();
  const std::uint64_t head = lane.entries.head();
  const std::uint64_t first = head - std::min(head, kLatestEntries);
  Entry opening{};
  for (std::uint64_t position = first; position < head; ++position) {
    const Entry entry = lane.entries.at(position);
    if (entry.op != 0) opening = entry;
    if (entry.post().action == Action::leave && entry.key == kSynchronised &&
        opening.post().action == Action::collective) {
      calls.push_back({opening.key, opening.ticks, entry.ticks});
    }
  }
  if (lane.entries.lapped(first)) calls.resize(before);
}

}  // namespace lastin::timeline
