// A queue of messages that wait to be delivered, without an allocation for each.
#pragma once

#include <string>
#include <vector>

#include "arrival/post.h"

namespace lastin {

class DeferredQueue {
 public:
  struct Deferred {
    std::string_view message;
    Envelope envelope;
  };

  [[nodiscard]] bool empty() const { return next_ == front_.items.size() && back_.items.empty(); }
  [[nodiscard]] std::size_t size() const {
    return front_.items.size() - next_ + back_.items.size();
  }
  void push(std::string_view message, const Envelope& envelope) {
    back_.items.push_back({back_.bytes.size(), message.size(), envelope});
    back_.bytes += message;
  }
  // There must be one. Its message is valid until the next pop(), whatever is pushed meanwhile.
  Deferred pop() {
    if (next_ == front_.items.size()) turn_over();
    const Item& item = front_.items[next_++];
    return {std::string_view(front_.bytes).substr(item.offset, item.size), item.envelope};
  }

 private:
  struct Item {
    std::size_t offset = 0;
    std::size_t size = 0;
    Envelope envelope;
  };
  struct Buffer {
    std::vector<Item> items;
    std::string bytes;
  };

  void turn_over() {
    // A burst's memory is kept only while the bursts go on.
    constexpr std::size_t kKeptBytes = 16 << 10;
    std::swap(front_, back_);
    next_ = 0;
    const bool oversized = back_.bytes.capacity() > kKeptBytes + 64 * back_.bytes.size();
    back_.items.clear();
    back_.bytes.clear();
    if (!oversized) return;
    back_.items.shrink_to_fit();
    back_.bytes.shrink_to_fit();
  }

  Buffer front_;
  std::size_t next_ = 0;
  Buffer back_;
};

}  // namespace lastin
