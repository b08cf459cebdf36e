// One compact run of memory for what a node touches at every wake-up. A node that shares its core
// wakes with cold caches, and waits for each page in turn. Here they are few, and can be asked for
// at once (journal/crowded-hosts.md).
//
// Until the heap is opened, when it is full, and for large blocks, memory comes from operator new.
// Thread-safe, and it takes no lock, so a forked child may call it.
#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

namespace lastin {

inline constexpr std::size_t kHotHeapBytes = std::size_t{128} << 10;
inline constexpr std::size_t kMaxHotBlockBytes = 2'048;

// For the rest of the process's life.
void open_hot_heap();
// `bytes` is the same in both calls. Blocks are aligned as those of operator new.
void* take_hot(std::size_t bytes);
void free_hot(void* block, std::size_t bytes) noexcept;
// From the heap's start to the end of its last block.
std::size_t hot_heap_extent_bytes();
// Starts to fetch a line of each of those pages, so that the walks of the page tables overlap.
// Fetching every line costs as much as it gains.
void prefetch_hot_heap();

template <class T>
struct HotAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming)

  HotAllocator() = default;
  template <class Other>
  explicit(false) HotAllocator(const HotAllocator<Other>& /*other*/) {}
  T* allocate(std::size_t count) {
    static_assert(alignof(T) <= alignof(std::max_align_t));
    return static_cast<T*>(take_hot(count * sizeof(T)));  // NOLINT(bugprone-sizeof-expression)
  }
  void deallocate(T* block, std::size_t count) {
    free_hot(block, count * sizeof(T));  // NOLINT(bugprone-sizeof-expression)
  }
  bool operator==(const HotAllocator&) const = default;
};

using HotString = std::basic_string<char, std::char_traits<char>, HotAllocator<char>>;
template <class T>
using HotVector = std::vector<T, HotAllocator<T>>;
template <class T>
using HotDeque = std::deque<T, HotAllocator<T>>;
template <class Key, class T>
using HotMap = std::map<Key, T, std::less<>, HotAllocator<std::pair<const Key, T>>>;
template <class Key, class T>
using HotMultimap = std::multimap<Key, T, std::less<>, HotAllocator<std::pair<const Key, T>>>;
template <class Key, class T>
using HotHashMap = std::unordered_map<Key, T, std::hash<Key>, std::equal_to<>,
                                      HotAllocator<std::pair<const Key, T>>>;

template <class T>
std::shared_ptr<T> make_hot() {
  return std::allocate_shared<T>(HotAllocator<T>());
}

}  // namespace lastin
