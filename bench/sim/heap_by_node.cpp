#include "heap_by_node.h"

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdlib>

namespace {

// Each allocation is charged to the node for which its thread is working, or else to a spare slot.
constexpr std::size_t kNobody = lastin::kMaxNodes;
std::array<std::atomic<std::int64_t>, kNobody + 1> held_bytes;
thread_local std::size_t payer = kNobody;

struct alignas(std::max_align_t) Tag {
  std::size_t payer;
  std::int64_t bytes;
};

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t bytes) {
  auto* const tag = static_cast<Tag*>(std::malloc(sizeof(Tag) + bytes));
  if (tag == nullptr) throw std::bad_alloc();
  *tag = {payer, static_cast<std::int64_t>(bytes)};
  held_bytes[payer] += tag->bytes;
  return tag + 1;
}

[[gnu::noinline]] void operator delete(void* block) noexcept {
  if (block == nullptr) return;
  Tag* const tag = static_cast<Tag*>(block) - 1;
  held_bytes[tag->payer] -= tag->bytes;
  std::free(tag);
}

void operator delete(void* block, std::size_t /*bytes*/) noexcept { operator delete(block); }

namespace lastin::sim {

void HeapByNode::woke(NodeId node, SimTime /*now*/) { payer = raw(node); }
void HeapByNode::slept() { payer = kNobody; }
std::int64_t HeapByNode::bytes(NodeId node) { return held_bytes[raw(node)]; }

}  // namespace lastin::sim
