#include "query/steps/kept_blocks.h"

#include <algorithm>

namespace lastin::query {
namespace {

constexpr std::size_t kLeastBlocksKept = 4;

std::size_t memory_of(const CutBlock& block) {
  // So that the list stays short enough to search.
  constexpr std::size_t kLeastBytes = 32U << 10;
  std::size_t bytes = 0;
  for (const Entry& entry : block.entries) bytes += sizeof entry + entry.bytes.capacity();
  return std::max(bytes, kLeastBytes);
}

}  // namespace

void KeptBlocks::set_most_bytes(std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  most_bytes_ = bytes;
}

KeptBlocks::Kept KeptBlocks::find(StepRange steps) {
  const auto kept = std::ranges::find_if(blocks_, [&](const Kept& block) {
    return block->steps.first <= steps.first && steps.end <= block->steps.end;
  });
  if (kept == blocks_.end()) return nullptr;
  blocks_.splice(blocks_.begin(), blocks_, kept);
  return *kept;
}

KeptBlocks::Kept KeptBlocks::recall(StepRange steps) {
  const std::lock_guard lock(mutex_);
  return find(steps);
}

KeptBlocks::Kept KeptBlocks::recall_or_make(StepRange steps,
                                            const std::function<CutBlock()>& make) {
  std::unique_lock lock(mutex_);
  made_.wait(lock, [&] { return !making_.contains(steps.first); });
  if (Kept kept = find(steps)) return kept;
  making_.insert(steps.first);
  lock.unlock();
  Kept made;
  std::exception_ptr failure;
  try {
    made = std::make_shared<const CutBlock>(make());
  } catch (...) {
    failure = std::current_exception();
  }
  lock.lock();
  making_.erase(steps.first);
  made_.notify_all();
  if (failure) std::rethrow_exception(failure);
  blocks_.remove_if([&](const Kept& shorter) {
    if (shorter->steps.first != steps.first) return false;
    bytes_ -= memory_of(*shorter);
    return true;
  });
  bytes_ += memory_of(*blocks_.emplace_front(made));
  for (; bytes_ > most_bytes_ && blocks_.size() > kLeastBlocksKept; blocks_.pop_back())
    bytes_ -= memory_of(*blocks_.back());
  return made;
}

}  // namespace lastin::query
