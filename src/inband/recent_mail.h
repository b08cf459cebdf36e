// How long the latest messages to this node were on their way. An op's link has only the last one
// that it waited for, and the others tell whether that was alone in being slow.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <span>

#include "base/ids.h"

namespace lastin {

class RecentMail {
 public:
  // Times are the paths' common ones.
  void add(NodeId from, Nanos sent_ns, Nanos transit_ns) {
    fresh_[count_++ % kFresh] = {sent_ns, static_cast<float>(transit_ns), from};
    if (count_ % kFresh == 0) (*older_)[(count_ / kFresh - 1) % older_->size()] = fresh_;
  }
  // For each sender, the longest transit of those that overlap these times.
  [[nodiscard]] std::map<NodeId, Nanos> transits_ns(Nanos from_ns, Nanos to_ns) const {
    std::map<NodeId, Nanos> longest_ns;
    const auto consider = [&](std::span<const Message> messages) {
      for (const Message& one : messages) {
        const auto transit_ns = static_cast<Nanos>(one.transit_ns);
        if (one.sent_ns < to_ns && transit_ns > from_ns - one.sent_ns)
          longest_ns[one.from] = std::max(longest_ns[one.from], transit_ns);
      }
    };
    std::ranges::for_each(std::span(*older_).first(std::min(count_ / kFresh, older_->size())),
                          consider);
    consider(std::span(fresh_).first(count_ % kFresh));
    return longest_ns;
  }

 private:
  struct Message {
    Nanos sent_ns = 0;
    float transit_ns = 0;
    NodeId from{};
  };
  // They join the older ones so many at a time, since that memory has mostly left the cache.
  static constexpr std::size_t kFresh = 16;
  using Batch = std::array<Message, kFresh>;
  using Batches = std::array<Batch, 256 / kFresh>;

  std::size_t count_ = 0;
  Batch fresh_{};
  std::unique_ptr<Batches> older_ = std::make_unique<Batches>();
};

}  // namespace lastin
