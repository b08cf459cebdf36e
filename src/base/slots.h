// Small blocks of memory, apart from the heap, for what a node's ring keeps for minutes. On the
// heap they would come between the objects of each op, which then need a page each. A node that
// shares its core pays for every page that it touches (journal/runtime-speed.md).
//
// Thread-safe. The memory is used again, but never given back.
#pragma once

#include <cstddef>

namespace lastin {

inline constexpr std::size_t kMaxSlotBytes = 320;

// `bytes` is from 1 to kMaxSlotBytes, and the same in both calls.
void* take_slot(std::size_t bytes);
// It takes no lock, so a forked child may call it.
void free_slot(void* slot, std::size_t bytes) noexcept;
// Takes memory for later slots now. Otherwise it comes page by page, each a fault on some op's
// path. Only a process's first call counts.
void occupy_slots(std::size_t bytes);

template <class T>
struct SlotAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming)

  SlotAllocator() = default;
  template <class Other>
  explicit(false) SlotAllocator(const SlotAllocator<Other>& /*other*/) {}
  T* allocate(std::size_t count) { return static_cast<T*>(take_slot(count * sizeof(T))); }
  void deallocate(T* slot, std::size_t count) { free_slot(slot, count * sizeof(T)); }
  bool operator==(const SlotAllocator&) const = default;
};

}  // namespace lastin
