// An array of plain values, for a probe that has no C++ runtime. As with a FlatMap, the memory is
// never given back.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

namespace lastin::mpi {

template <class Item>
class GrowingArray {
 public:
  // For so many more. False if there is no memory. Items may move.
  [[nodiscard]] bool make_room(std::size_t more) {
    if (size_ + more <= capacity_) return true;
    const std::size_t capacity = std::max<std::size_t>(size_ + more, size_ + size_ / 2 + 64);
    void* const items = std::realloc(static_cast<void*>(items_), capacity * sizeof(Item));
    if (items == nullptr) return false;
    items_ = static_cast<Item*>(items);
    capacity_ = static_cast<std::uint32_t>(capacity);
    return true;
  }
  // Only if there is room.
  Item& push(const Item& item) { return items_[size_++] = item; }
  void clear() { size_ = 0; }

  const Item& operator[](std::size_t index) const { return items_[index]; }
  [[nodiscard]] std::uint32_t size() const { return size_; }

 private:
  Item* items_ = nullptr;
  std::uint32_t size_ = 0;
  std::uint32_t capacity_ = 0;
};

}  // namespace lastin::mpi
