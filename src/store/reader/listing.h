// What the store was seen to hold. Where too few collectors answer, that may not be all, so there
// is no way to the items that leaves the doubt behind.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/error.h"

namespace lastin {

template <class Item>
class StoreListing {
 public:
  // `doubt` is empty if no item can be missing. Otherwise it is the message for Unsure.
  StoreListing(std::vector<Item> items, std::string doubt)
      : items_(std::move(items)), doubt_(std::move(doubt)) {}

  // For an answer that a missing item could make wrong. Throws Unsure.
  [[nodiscard]] std::vector<Item> whole() const {
    if (!doubt_.empty()) throw Unsure(doubt_);
    return items_;
  }
  // For an answer that is right as far as it goes, and ends with `doubt`. Unless that is set
  // already, it gets the listing's, or else an item's own.
  [[nodiscard]] std::vector<Item> at_least(std::string& doubt) const {
    if (doubt.empty()) doubt = doubt_;
    if constexpr (requires(const Item& item) { item.doubt; }) {
      for (const Item& item : items_) {
        if (doubt.empty()) doubt = item.doubt;
      }
    }
    return items_;
  }
  [[nodiscard]] bool is_whole() const { return doubt_.empty(); }

 private:
  std::vector<Item> items_;
  std::string doubt_;
};

}  // namespace lastin
