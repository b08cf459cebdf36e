// The latest items of something that is written at most wake-ups and seldom read. New ones gather
// in the object itself, so that adding one mostly touches no other page.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

namespace lastin {

template <class T, std::size_t kKept>
class StagedRing {
 public:
  void add(const T& item) {
    fresh_[count_++ % kFresh] = item;
    if (count_ % kFresh != 0) return;
    if (older_.empty()) older_.resize(kKept / kFresh);
    older_[(count_ / kFresh - 1) % older_.size()] = fresh_;
  }
  // Items are numbered from zero. These are the oldest that is kept, and the next to be added.
  [[nodiscard]] std::uint64_t first() const {
    return count_ - std::min<std::uint64_t>(count_, kKept);
  }
  [[nodiscard]] std::uint64_t count() const { return count_; }
  // A number that is no longer kept gives a later item.
  [[nodiscard]] const T& operator[](std::uint64_t number) const {
    const bool is_fresh = number / kFresh >= count_ / kFresh;
    return (is_fresh ? fresh_ : older_[number / kFresh % older_.size()])[number % kFresh];
  }

 private:
  static constexpr std::size_t kFresh = 16;
  static_assert(kKept % kFresh == 0);
  using Batch = std::array<T, kFresh>;

  std::uint64_t count_ = 0;
  Batch fresh_{};
  std::vector<Batch> older_;
};

}  // namespace lastin
