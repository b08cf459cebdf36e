// How long the latest messages to this node were on their way. An op's link has only the last one
// that it waited for, and the others tell whether that was alone in being slow.
#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "base/ids.h"

namespace lastin {

class RecentMail {
 public:
  // Times are the paths' common ones.
  void add(NodeId from, Nanos sent_ns, Nanos transit_ns) {
    messages_[count_++ % messages_.size()] = {from, sent_ns, transit_ns};
  }
  // For each sender, the longest transit of those that overlap these times.
  [[nodiscard]] std::map<NodeId, Nanos> transits_ns(Nanos from_ns, Nanos to_ns) const {
    std::map<NodeId, Nanos> longest_ns;
    for (std::size_t i = 0; i < std::min(count_, messages_.size()); ++i) {
      const auto [from, sent_ns, transit_ns] = messages_[i];
      if (sent_ns < to_ns && transit_ns > from_ns - sent_ns)
        longest_ns[from] = std::max(longest_ns[from], transit_ns);
    }
    return longest_ns;
  }

 private:
  struct Message {
    NodeId from{};
    Nanos sent_ns = 0;
    Nanos transit_ns = 0;
  };

  std::array<Message, 256> messages_{};
  std::size_t count_ = 0;
};

}  // namespace lastin
