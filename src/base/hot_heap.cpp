// Each block goes to the lowest gap that holds it, so the heap is compact again after a burst.
#include "base/hot_heap.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <new>

#include "base/poison.h"
#include "base/prefetch.h"

namespace lastin {
namespace {

// A bit for each grain of a row that is in use. No block spans two rows.
using RowMap = std::uint64_t;
constexpr std::size_t kRowGrains = 64;
constexpr std::size_t kHotGrainBytes = kMaxHotBlockBytes / kRowGrains;
constexpr std::size_t kRows = kHotHeapBytes / kMaxHotBlockBytes;
constexpr std::size_t kPageBytes = 4'096;

struct alignas(kPageBytes) HotHeap {
  std::array<std::atomic<RowMap>, kRows> used{};
  std::atomic<bool> open = false;
  alignas(64) std::array<char, kHotHeapBytes> bytes{};
};

constinit HotHeap heap;  // NOLINT(*-non-const-global-variables)

std::size_t grains_for(std::size_t bytes) { return (bytes + kHotGrainBytes - 1) / kHotGrainBytes; }
RowMap lowest_bits(std::size_t count) { return ~RowMap{0} >> (kRowGrains - count); }

// A bit for each grain at which that many free ones begin. It takes as many turns for every row,
// since a node that wakes has no history of branches.
RowMap gaps_in(RowMap used, std::size_t grains) {
  RowMap gaps = ~used;
  for (std::size_t length = 1; length < grains;) {
    const std::size_t more = std::min(length, grains - length);
    gaps &= gaps >> more;
    length += more;
  }
  return gaps;
}

}  // namespace

void open_hot_heap() { heap.open.store(true, std::memory_order_relaxed); }

void* take_hot(std::size_t bytes) {
  if (!heap.open.load(std::memory_order_relaxed) || bytes == 0 || bytes > kMaxHotBlockBytes)
    return ::operator new(bytes);
  const std::size_t grains = grains_for(bytes);
  for (std::size_t row = 0; row < kRows; ++row) {
    RowMap used = heap.used[row].load(std::memory_order_relaxed);
    while (const RowMap gaps = gaps_in(used, grains)) {
      const auto first = static_cast<std::size_t>(std::countr_zero(gaps));
      if (!heap.used[row].compare_exchange_weak(used, used | lowest_bits(grains) << first,
                                                std::memory_order_acquire)) {
        continue;
      }
      char* const block = &heap.bytes[(row * kRowGrains + first) * kHotGrainBytes];
      set_usable(block, bytes, true);
      return block;
    }
  }
  return ::operator new(bytes);
}

void free_hot(void* block, std::size_t bytes) noexcept {
  const std::uintptr_t offset =
      reinterpret_cast<std::uintptr_t>(block) - reinterpret_cast<std::uintptr_t>(heap.bytes.data());
  if (offset >= kHotHeapBytes) return ::operator delete(block);
  const std::size_t grains = grains_for(bytes);
  set_usable(block, grains * kHotGrainBytes, false);
  const std::size_t first = offset / kHotGrainBytes;
  heap.used[first / kRowGrains].fetch_and(~(lowest_bits(grains) << first % kRowGrains),
                                          std::memory_order_release);
}

std::size_t hot_heap_extent_bytes() {
  for (std::size_t row = kRows; row-- > 0;) {
    if (const RowMap used = heap.used[row].load(std::memory_order_relaxed); used != 0)
      return (row * kRowGrains + std::bit_width(used)) * kHotGrainBytes;
  }
  return 0;
}

void prefetch_hot_heap() {
  const std::size_t extent_bytes = hot_heap_extent_bytes();
  for (std::size_t at = 0; at < extent_bytes; at += kPageBytes) prefetch(&heap.bytes[at]);
}

}  // namespace lastin
