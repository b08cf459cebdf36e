// The messages that a thread's probes have found since it last made any other call.
//
// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include <span>

#include "timeline/format.h"

namespace lastin::timeline {

// `calls` is any count that grows with each call that the thread records.
class FoundMail {
 public:
  bool has(Post message, std::uint64_t calls) {
    if (calls != calls_) count_ = 0;
    const auto found = std::span(messages_).first(std::min(count_, messages_.size()));
    return std::ranges::find(found, message) != found.end();
  }
  // After has(), and the probe's own call.
  void add(Post message, std::uint64_t calls) {
    messages_[count_++ % messages_.size()] = message;
    calls_ = calls;
  }

 private:
  std::uint64_t calls_ = 0;
  std::size_t count_ = 0;
  std::array<Post, 16> messages_{};
};

}  // namespace lastin::timeline
