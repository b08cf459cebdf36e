// Tells apart the places that call MPI, several frames up the stack, in a few nanoseconds.
//
// A stack is unwound once. That also shows where on it each return address lay, so later calls at
// the same depth only compare those words, starting with the site that came next last time.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "mpi/event.h"
#include "mpi/symbols.h"

namespace lastin::mpi {

struct Site {
  const char* call = nullptr;          // "MPI_Allreduce"; null at the edge of a region.
  std::vector<std::uintptr_t> frames;  // The program's return addresses, innermost first.
  std::string region;                  // The region that begins here; empty at a region's end.
  std::vector<Place> script;           // In place of `frames`, for a call from Python.
  auto operator<=>(const Site&) const = default;
};

// All sites of a process. Thread-safe.
class SiteTable {
 public:
  // Past this many, new sites lose their frames, and new regions their names.
  static constexpr std::size_t kMaxSites = 16'384;

  SiteId add(Site site);
  // Valid as long as the table.
  [[nodiscard]] const Site& at(SiteId id) const;

 private:
  mutable std::mutex mutex_;
  std::map<Site, SiteId> ids_;
  std::vector<const Site*> sites_;
};

// One thread's view of the table.
class SiteCache {
 public:
  static constexpr std::size_t kProgramFrames = 5;

  explicit SiteCache(SiteTable& table) : table_(table) { clear(); }

  // `stack` is the caller's stack pointer, so stack[-1] is the wrapper's return address.
  SiteId find(const char* call, const std::uintptr_t* stack) {
    Entry* entry = last_->next;
    if (!entry->matches(call, stack)) [[unlikely]] {
      entry = search(call, stack);
    }
    last_ = entry;
    return entry->site != SiteId{} ? entry->site : find_in_script(call);
  }
  // An empty name ends a region.
  SiteId find_region(std::string_view name, const std::uintptr_t* stack);
  void clear();

 private:
  struct Entry {
    struct Word {
      std::ptrdiff_t index;
      std::uintptr_t address;
    };
    const char* call = nullptr;
    const std::uintptr_t* stack = nullptr;
    Entry* next = this;
    SiteId site{};  // None if Python made the call.
    std::uint32_t count = 0;
    std::array<Word, kProgramFrames + 4> words{};  // The rest are for MPI's language bindings.

    [[nodiscard]] __attribute__((no_sanitize("address", "thread"))) bool matches(
        const char* other_call, const std::uintptr_t* other_stack) const {
      if (stack != other_stack || call != other_call) return false;
      for (std::uint32_t i = 0; i < count; ++i) {
        if (stack[words[i].index] != words[i].address) return false;
      }
      return true;
    }
  };
  Entry* search(const char* call, const std::uintptr_t* stack);
  SiteId find_in_script(const char* call);
  static std::vector<std::uintptr_t> unwind(Entry& entry);

  Entry* last_ = nullptr;
  SiteTable& table_;
  std::deque<Entry> entries_;
  std::unordered_map<std::uintptr_t, std::vector<Entry*>> by_caller_;
  std::unordered_map<std::uint64_t, SiteId> by_hash_;  // Regions, and calls from Python.
};

}  // namespace lastin::mpi
