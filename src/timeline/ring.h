// A ring in shared memory, with one writer that never waits and a reader in another process.
// The reader may be lapped, or be given nonsense, and must check for both.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace lastin::timeline {

// `Item` is trivially copyable, and a whole number of words without padding.
template <class Item>
class Slot {
 public:
  void store(const Item& item) {
    const auto words = std::bit_cast<Words>(item);
    // The reader's core may hold the lines that come next.
    __builtin_prefetch(reinterpret_cast<const char*>(this) + 512, 1);
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kWords; ++i) words_[i].store(words[i], std::memory_order_release);
  }
  // If any word has been overwritten, so has the first.
  [[nodiscard]] Item load() const {
    Words words{};
#pragma GCC unroll 8
    for (std::size_t i = 1; i <= kWords; ++i) {
      words[kWords - i] = words_[kWords - i].load(std::memory_order_acquire);
    }
    return std::bit_cast<Item>(words);
  }

 private:
  // NOLINTNEXTLINE(bugprone-sizeof-expression): an item may be an array of words.
  static constexpr std::size_t kWords = sizeof(Item) / sizeof(std::uint64_t);
  using Words = std::array<std::uint64_t, kWords>;

  std::array<std::atomic<std::uint64_t>, kWords> words_;
};

// Empty if all zeros.
template <class Item, unsigned Bits>
class Ring {
 public:
  static constexpr std::uint64_t kSize = std::uint64_t{1} << Bits;

  // The position of the next item.
  [[nodiscard]] std::uint64_t head() const { return head_.load(std::memory_order_acquire); }

  // Returns the item's position.
  std::uint64_t push(const Item& item) {
    const std::uint64_t position = head_.load(std::memory_order_relaxed);
    slots_[position % kSize].store(item);
    head_.store(position + 1, std::memory_order_release);
    return position;
  }

  // The items in between are never written.
  void skip_to(std::uint64_t position) { head_.store(position, std::memory_order_release); }
  [[nodiscard]] void* place_of(std::uint64_t position) { return &slots_[position % kSize]; }

  [[nodiscard]] Item at(std::uint64_t position) const { return slots_[position % kSize].load(); }

  // For the reader, ahead of at(): the item lies in another core's cache.
  void fetch(std::uint64_t position) const { __builtin_prefetch(&slots_[position % kSize]); }

  // Gives `take` the items from `position` on, until it returns false: `most` at most, and none
  // past the end of the memory. Returns how many it took.
  std::size_t read(std::uint64_t position, std::size_t most, auto take) const {
    const Slot<Item>* const first = &slots_[position % kSize];
    const std::size_t count = std::min<std::uint64_t>(most, kSize - position % kSize);
    for (std::size_t i = 0; i < count; ++i) {
      // They lie in another core's cache, and the processor reads ahead only within a page.
      __builtin_prefetch(reinterpret_cast<const char*>(first + i) + 2'048);
      if (!take(i, first[i].load())) return i;
    }
    return count;
  }

  // Whether what was read at `position` before this call can have been overwritten.
  [[nodiscard]] bool lapped(std::uint64_t position) const { return head() - position >= kSize; }

 private:
  alignas(64) std::atomic<std::uint64_t> head_;
  alignas(64) std::array<Slot<Item>, kSize> slots_;
};

}  // namespace lastin::timeline
