#include "agent/missing/long_waits.h"

#include <utility>

namespace lastin::agent {
namespace {

constexpr Nanos kLongWaitNs = 200 * kMilli;
// By then `status` has told of it.
constexpr Nanos kKnownWaitNs = 3 * kSecond;
// An output server waits for messages all night, while the others work. A hang among such ranks is
// still told of in time, since the first look at it brings the quick pace.
constexpr std::uint32_t kWaitsOfAServer = 3;

timeline::Action latest_action(const timeline::Lane& lane) {
  return lane.entries.at(lane.entries.head() - 1).post().action;
}

}  // namespace

bool is_inside_a_call(const timeline::Lane& lane) {
  return latest_action(lane) < timeline::Action::leave;
}

bool LongWaits::review() {
  const std::uint64_t long_ago = clock_.ticks_at(clock_.horizon() - kLongWaitNs);
  const std::uint64_t known_by = clock_.ticks_at(clock_.horizon() - kKnownWaitNs);
  bool any = false;
  auto next = watched_.begin();
  for (Rank& rank : ranks_.all()) {
    Watched& watched = *next++;
    if (rank.lanes().empty()) continue;
    const timeline::Lane& lane = rank.reader().segment().lane(rank.main_lane());
    const std::uint64_t called = lane.called_ticks();
    if (called >= long_ago || called < known_by) continue;
    if (lane.polled_ticks <= long_ago && !is_inside_a_call(lane)) continue;
    const bool in_collective = latest_action(lane) == timeline::Action::collective;
    if (!in_collective && std::exchange(watched.since_ticks, called) != called) ++watched.waits;
    any = any || in_collective || watched.waits <= kWaitsOfAServer;
  }
  return any;
}

}  // namespace lastin::agent
