// How long the latest messages to this node were on their way. An op's link has only the last one
// that it waited for, and the others tell whether that was alone in being slow.
#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "inband/staged_ring.h"

namespace lastin {

class RecentMail {
 public:
  // Times are the paths' common ones.
  void add(NodeId from, Nanos sent_ns, Nanos transit_ns) {
    messages_.add({sent_ns, static_cast<float>(transit_ns), from});
  }
  // For each sender, the longest transit of those that overlap these times.
  [[nodiscard]] std::map<NodeId, Nanos> transits_ns(Nanos from_ns, Nanos to_ns) const {
    std::map<NodeId, Nanos> longest_ns;
    for (std::uint64_t number = messages_.first(); number < messages_.count(); ++number) {
      const Message& one = messages_[number];
      const auto transit_ns = static_cast<Nanos>(one.transit_ns);
      if (one.sent_ns < to_ns && transit_ns > from_ns - one.sent_ns)
        longest_ns[one.from] = std::max(longest_ns[one.from], transit_ns);
    }
    return longest_ns;
  }

 private:
  struct Message {
    Nanos sent_ns = 0;
    float transit_ns = 0;
    NodeId from{};
  };

  StagedRing<Message, 256> messages_;
};

}  // namespace lastin
