// A hash table from words to plain values, for a probe that has no C++ runtime. Nothing is erased
// but by clear(), and the memory is never given back, since threads can outlive main().
#pragma once

#include <cstdint>
#include <cstdlib>
#include <cstring>

namespace lastin::mpi {

// A new value is all zeros.
template <class Value>
class FlatMap {
 public:
  // Pointers are valid until the next insert().
  [[nodiscard]] Value* find(std::uint64_t key) const {
    if (slots_ == nullptr) return nullptr;
    Slot& slot = slot_for(key);
    return slot.used ? &slot.value : nullptr;
  }
  // Null if there is no memory.
  Value* insert(std::uint64_t key) {
    if (Value* const known = find(key)) [[likely]] {
      return known;
    }
    return add(key);
  }
  void clear() {
    if (slots_ != nullptr) std::memset(static_cast<void*>(slots_), 0, capacity_ * sizeof(Slot));
    size_ = 0;
  }
  void each_key(auto visit) const {
    for (std::size_t i = 0; i < capacity_; ++i) {
      if (slots_[i].used) visit(slots_[i].key);
    }
  }
  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  struct Slot {
    std::uint64_t key;
    bool used;
    Value value;
  };

  [[nodiscard]] Slot& slot_for(std::uint64_t key) const {
    for (std::size_t index = key * 0x9e3779b97f4a7c15 >> 36;; ++index) {
      Slot& slot = slots_[index & (capacity_ - 1)];
      if (slot.key == key || !slot.used) return slot;
    }
  }

  [[gnu::noinline]] Value* add(std::uint64_t key) {
    if (2 * size_ >= capacity_ && !grow()) return nullptr;
    Slot& slot = slot_for(key);
    ++size_;
    slot.key = key;
    slot.used = true;
    return &slot.value;
  }

  bool grow() {
    const FlatMap old = *this;
    const std::size_t capacity = capacity_ == 0 ? 64 : 2 * capacity_;
    auto* const slots = static_cast<Slot*>(std::calloc(capacity, sizeof(Slot)));
    if (slots == nullptr) return false;
    slots_ = slots;
    capacity_ = capacity;
    for (std::size_t i = 0; i < old.capacity_; ++i) {
      if (old.slots_[i].used) slot_for(old.slots_[i].key) = old.slots_[i];
    }
    std::free(old.slots_);
    return true;
  }

  Slot* slots_ = nullptr;
  std::size_t capacity_ = 0;
  std::size_t size_ = 0;
};

}  // namespace lastin::mpi
