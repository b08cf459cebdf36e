// Small items that one thread makes and another ends, in about the same order. They lie side by
// side, and cost neither thread a call of malloc's.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <new>

namespace lastin::mpi {

// Each thread that makes items has its own. A block is freed once all its items have ended.
template <class Item>
class BlockPool {
 public:
  // It is not initialised. Null if there is no memory.
  Item* make() {
    if (left_ == 0) [[unlikely]] {
      void* const memory = std::aligned_alloc(kBlockBytes, kBlockBytes);
      if (memory == nullptr) return nullptr;
      block_ = new (memory) Block;
      left_ = kItems;
    }
    return &block_->items[kItems - left_--];
  }
  // On any thread.
  static void end(Item* item) {
    auto* const block =
        reinterpret_cast<Block*>(reinterpret_cast<std::uintptr_t>(item) & ~(kBlockBytes - 1));
    if (block->unended.fetch_sub(1, std::memory_order_acq_rel) == 1) std::free(block);
  }

 private:
  static constexpr std::size_t kBlockBytes = 8'192;
  static constexpr std::size_t kLineBytes = 64;
  static constexpr std::size_t kItems = (kBlockBytes - kLineBytes) / sizeof(Item);
  struct Block {
    std::atomic<std::size_t> unended = kItems;
    alignas(kLineBytes) std::array<Item, kItems> items;
  };

  Block* block_ = nullptr;
  std::size_t left_ = 0;
};

}  // namespace lastin::mpi
