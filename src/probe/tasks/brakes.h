// The events that hold ops back at one stage of running ahead, and how far its limit has given way.
#pragma once

#include "probe/tasks/event.h"

namespace lastin {

class Brakes {
 public:
  // `brake` is a new event. It is to wait for `until`, which may mean more than that there is room.
  EventPtr add(EventPtr brake, const EventPtr& until);
  void forget_released() {
    while (!brakes_.empty() && brakes_.back()->awaited == 0) brakes_.pop_back();
  }
  [[nodiscard]] bool hold() const { return !brakes_.empty(); }

  // Call at each tick: whether one has held for so long that the program may be waiting for its op,
  // by means that lastin cannot see. Each time, it must hold for longer the next.
  bool lose_patience();
  // Gives those that are to be released. If there are any, ops may then go twice as far ahead.
  std::vector<EventPtr> give_way();
  [[nodiscard]] std::uint64_t allowed(std::uint64_t limit) const { return limit << doublings_; }

 private:
  std::vector<EventPtr> brakes_;
  EventId oldest_{};
  std::uint64_t held_ticks_ = 0;  // By that one.
  std::uint64_t patience_ticks_ = 150;
  unsigned doublings_ = 0;
};

}  // namespace lastin
