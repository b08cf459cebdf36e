// How sure a node is that it, or its whole host, has lately been cut off. When a message was slow,
// the end that is surer gets the blame.
#pragma once

#include <algorithm>
#include <cstdint>

#include "clock/time.h"

namespace lastin {

class Isolation {
 public:
  // 0 if some neighbour is in touch. 1 if the only one is not, which may be its fault as well.
  // 2 if none of several is.
  using Level = std::uint8_t;

  // Counts a group of watched edges: all of a node's, or those to other hosts.
  struct Edges {
    int all = 0;
    int troubled = 0;
    void add(bool trouble) {
      ++all;
      troubled += trouble ? 1 : 0;
    }
    [[nodiscard]] Level level() const { return troubled == all ? std::min(all, 2) : 0; }
  };

  // It is remembered until the messages that were held up have been sent again.
  void note(Level level, LocalTime now) {
    if (level == 0 || level < at(now)) return;
    level_ = level;
    until_ = now + 3 * kSecond / 2;
  }
  [[nodiscard]] Level at(LocalTime now) const { return level_ > 0 && now < until_ ? level_ : 0; }

 private:
  Level level_ = 0;
  LocalTime until_;
};

}  // namespace lastin
