#include "probe/tasks/brakes.h"

#include <algorithm>
#include <utility>

namespace lastin {

EventPtr Brakes::add(EventPtr brake, const EventPtr& until) {
  brake->is_brake = true;
  until->waiters.push_back(brake);
  return add_pending(brakes_, std::move(brake));
}

bool Brakes::lose_patience() {
  const auto oldest =
      std::ranges::find_if(brakes_, [](const EventPtr& brake) { return brake->awaited > 0; });
  if (oldest == brakes_.end()) return false;
  if (std::exchange(oldest_, (*oldest)->id) != (*oldest)->id) held_ticks_ = 0;
  if (++held_ticks_ <= patience_ticks_) return false;
  // So the mail for a receiver that was only late grows as the square root of the time.
  patience_ticks_ *= 4;
  return true;
}

std::vector<EventPtr> Brakes::give_way() {
  // No machine has the memory for more, and no limit overflows.
  constexpr unsigned kMostDoublings = 24;
  std::erase_if(brakes_, [](const EventPtr& brake) { return brake->awaited == 0; });
  if (hold()) doublings_ = std::min(doublings_ + 1, kMostDoublings);
  return std::exchange(brakes_, {});
}

}  // namespace lastin
