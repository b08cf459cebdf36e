#include "base/slots.h"

#include <array>
#include <atomic>
#include <mutex>
#include <new>
#include <span>

#include "base/poison.h"

namespace lastin {
namespace {

constexpr std::size_t kGrainBytes = 32;
constexpr std::size_t kSlabBytes = std::size_t{32} << 10;

struct FreeSlot {
  FreeSlot* next;
};

struct alignas(128) SlotPool {
  // With one taker at a time, a list's head cannot leave and come back under another's hands.
  std::mutex taking;
  std::array<std::atomic<FreeSlot*>, kMaxSlotBytes / kGrainBytes> free{};
  std::span<char> unused;
  bool occupied = false;
};

constinit SlotPool pool;  // NOLINT(*-non-const-global-variables)

// Large slots have one size. A full summary's length drifts, and a list for each length would in
// time hold as many slots as the worst burst needed.
std::size_t grains_of(std::size_t bytes) {
  return ((bytes > kMaxSlotBytes / 2 ? kMaxSlotBytes : bytes) + kGrainBytes - 1) / kGrainBytes;
}

void set_usable(FreeSlot* slot, std::size_t bytes, bool usable) {
  lastin::set_usable(slot + 1, grains_of(bytes) * kGrainBytes - sizeof(FreeSlot), usable);
}

}  // namespace

[[gnu::hot]] void* take_slot(std::size_t bytes) {
  std::atomic<FreeSlot*>& list = pool.free.at(grains_of(bytes) - 1);
  const std::lock_guard held(pool.taking);
  for (FreeSlot* slot = list.load(); slot != nullptr;) {
    if (!list.compare_exchange_weak(slot, slot->next)) continue;
    set_usable(slot, bytes, true);
    return slot;
  }
  const std::size_t size = grains_of(bytes) * kGrainBytes;
  if (pool.unused.size() < size) pool.unused = {new char[kSlabBytes], kSlabBytes};
  char* const slot = pool.unused.data();
  pool.unused = pool.unused.subspan(size);
  return slot;
}

[[gnu::hot]] void free_slot(void* slot, std::size_t bytes) noexcept {
  std::atomic<FreeSlot*>& list = pool.free[grains_of(bytes) - 1];
  auto* const freed = new (slot) FreeSlot{list.load()};
  set_usable(freed, bytes, false);
  while (!list.compare_exchange_weak(freed->next, freed)) {
  }
}

void occupy_slots(std::size_t bytes) {
  const std::lock_guard held(pool.taking);
  if (!pool.occupied) pool.unused = {new char[bytes](), bytes};
  pool.occupied = true;
}

}  // namespace lastin
