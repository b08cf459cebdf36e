// A rank that does nothing but collectives fills its ring of arrivals in a twentieth of a second,
// and nothing after a lost change can be understood. So while its agent is late, it moves what that
// has not read here, to the same positions. This takes memory only then.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <memory>

#include "timeline/ring.h"

namespace lastin::timeline {

// Empty if all zeros.
template <class Item>
class Spill {
 public:
  using Items = Ring<Item, 21>;

  // For the writer: takes those of `ring` that have not been `read`, and are in its older half.
  template <class Source>
  void take_from(const Source& ring, std::uint64_t read) {
    const std::uint64_t head = ring.head();
    if (read > head || head - read <= Source::kSize / 2) return;
    const std::uint64_t first = std::max(read, head - std::min(head, Source::kSize));
    if (items_.head() < first) {
      first_.store(first, std::memory_order_release);
      items_.skip_to(first);
    }
    for (std::uint64_t next = items_.head(); next < head - Source::kSize / 2; ++next) {
      items_.push(ring.at(next));
      // The file keeps it, and it does not count as the program's memory.
      if (next % kBlock == kBlock - 1) advise(next, MADV_DONTNEED);
    }
  }

  // The rest are for the reader.
  [[nodiscard]] const Items& items() const { return items_; }
  [[nodiscard]] bool holds(std::uint64_t position) const {
    return position < items_.head() && position >= first_.load(std::memory_order_acquire) &&
           !items_.lapped(position);
  }
  // Gives back the memory of those that it has just gone through.
  void release(std::uint64_t from, std::uint64_t end) {
    const std::uint64_t head = items_.head();
    for (std::uint64_t last = from | (kBlock - 1);
         last < std::min(end, head) && head - last < Items::kSize / 2; last += kBlock) {
      advise(last, MADV_REMOVE);
    }
  }

 private:
  static constexpr std::uint64_t kBlock = 8'192;

  // For the whole pages of the block that ends with that item.
  void advise(std::uint64_t last, int advice) {
    const auto page_bytes = static_cast<std::size_t>(getpagesize());
    void* place = items_.place_of(last + 1 - kBlock);
    std::size_t bytes = kBlock * sizeof(Item);
    std::align(page_bytes, page_bytes, place, bytes);
    madvise(place, bytes - bytes % page_bytes, advice);
  }

  Items items_;
  std::atomic<std::uint64_t> first_;
};

}  // namespace lastin::timeline
