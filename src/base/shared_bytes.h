// A short string that never changes, and that its copies share, in any threads. Strings that differ
// near their ends are told apart without a look at their memory, which has mostly left the cache.
#pragma once

#include <atomic>
#include <cstdint>
#include <cstring>
#include <new>
#include <string_view>
#include <utility>

#include "base/hot_heap.h"
#include "base/prefetch.h"
#include "base/slots.h"

namespace lastin {

class SharedBytes {
  using Owners = std::atomic<std::uint32_t>;

 public:
  static constexpr std::size_t kMaxBytes = kMaxSlotBytes - sizeof(Owners);
  // One of up to this length is in the hot heap. Whoever keeps many for long must copy them.
  static constexpr std::size_t kMostHotBytes = 103;

  SharedBytes() = default;
  explicit SharedBytes(std::string_view bytes)
      : owners_(new (take(bytes.size())) Owners(1)), key_(key_of(bytes)) {
    // Not std::ranges::copy, which GCC 12 does byte by byte.
    bytes.copy(reinterpret_cast<char*>(owners_ + 1), bytes.size());
  }
  SharedBytes(const SharedBytes& other) : owners_(other.owners_), key_(other.key_) {
    if (owners_ != nullptr) owners_->fetch_add(1, std::memory_order_relaxed);
  }
  SharedBytes(SharedBytes&& other) noexcept { swap(other); }
  // NOLINTNEXTLINE(bugprone-unhandled-self-assignment): it then shares its bytes already.
  SharedBytes& operator=(const SharedBytes& other) {
    if (!shares(other)) SharedBytes(other).swap(*this);
    return *this;
  }
  SharedBytes& operator=(SharedBytes&& other) noexcept {
    SharedBytes(std::move(other)).swap(*this);
    return *this;
  }
  ~SharedBytes() {
    if (owners_ == nullptr || owners_->fetch_sub(1, std::memory_order_acq_rel) != 1) return;
    (size() <= kMostHotBytes ? free_hot : free_slot)(owners_, sizeof(Owners) + size());
  }

  [[nodiscard]] std::string_view view() const {
    if (owners_ == nullptr) return {};
    return {reinterpret_cast<const char*>(owners_ + 1), size()};
  }
  void prefetch_all() const {
    if (owners_ != nullptr) prefetch(owners_, sizeof(Owners) + size());
  }
  [[nodiscard]] bool shares(const SharedBytes& other) const { return owners_ == other.owners_; }
  bool operator==(std::string_view bytes) const { return key_ == key_of(bytes) && view() == bytes; }
  bool operator==(const SharedBytes& other) const {
    return shares(other) || (key_ == other.key_ && view() == other.view());
  }

 private:
  static constexpr std::uint64_t kSizeMask = 0xffff;

  static void* take(std::size_t size) {
    return (size <= kMostHotBytes ? take_hot : take_slot)(sizeof(Owners) + size);
  }
  // The last bytes, above the size.
  static std::uint64_t key_of(std::string_view bytes) {
    std::uint64_t tail = 0;
    if (bytes.size() >= sizeof tail)
      std::memcpy(&tail, bytes.data() + bytes.size() - sizeof tail, sizeof tail);
    return (tail & ~kSizeMask) | bytes.size();
  }
  [[nodiscard]] std::size_t size() const { return key_ & kSizeMask; }
  void swap(SharedBytes& other) noexcept {
    std::swap(owners_, other.owners_);
    std::swap(key_, other.key_);
  }

  Owners* owners_ = nullptr;  // The bytes follow.
  std::uint64_t key_ = 0;
};

}  // namespace lastin
