// The stacks that a thread has called MPI from, by the words on them that are return addresses.
//
// Thousands can end in one call at one depth. They form a tree: the first word in which the present
// stack differs from one of them leads, by its value, to the next one to try.
#pragma once

#include <array>
#include <bit>
#include <span>

#include "base/likely.h"
#include "probe/mpi/flat_map.h"
#include "probe/mpi/growing_array.h"
#include "timeline/format.h"

namespace lastin::mpi {

// Where a wrapper was called from.
struct Caller {
  const char* call;               // Empty for a region's edge.
  const std::uintptr_t* stack;    // Just above the wrapper's return address, which is stack[-1].
  std::uint64_t region_hash = 0;  // Of the name of the region that begins here.
};

class KnownStacks {
 public:
  // Where a stack's return addresses lie. The first eight are checked at once, by a digest of them
  // and of the call, and any others one by one.
  struct Fingerprint {
    const std::uintptr_t* pointer = nullptr;
    std::uint64_t digest = 0;
    std::array<std::int32_t, 7> offsets{-1, -1, -1, -1, -1, -1, -1};  // The first is always at -1.
    std::uint32_t outer = 0;  // Where the others begin in `words_`, if there are any.

    [[nodiscard]] std::uint64_t digest_now(const Caller& caller) const {
      auto sum =
          reinterpret_cast<std::uint64_t>(caller.call) + caller.region_hash + caller.stack[-1];
#pragma GCC unroll 8
      for (const std::int32_t offset : offsets) sum = std::rotl(sum, 24) + caller.stack[offset];
      return sum;
    }
  };
  struct Stack {
    Fingerprint fingerprint;
    std::uint64_t frames = 0;      // A hash of them and the call.
    std::uint32_t words = 0;       // Where all but its first begin in `words_`.
    timeline::SiteIndex site = 0;  // None if Python's frames are part of it.
    bool deep = false;             // It has more frames than a name shows.
  };
  struct Search {
    const Stack* found = nullptr;  // Valid until the next add().
    std::uint32_t siblings = 0;    // Those with the same call, return address and depth.
    std::uint32_t fork = 0;        // If there are any, the word at which it left the tree.
  };

  [[nodiscard]] bool matches(const Fingerprint& stack, const Caller& caller) const {
    if (!likely(stack.pointer == caller.stack) || !likely(stack.digest == stack.digest_now(caller)))
      return false;
    return stack.outer == 0 || likely(first_changed(stack.outer, caller)->offset == 0);
  }
  [[nodiscard]] Search find(const Caller& caller) const;
  // After that has failed. `offsets` are those of the return addresses past the first. Null if
  // there is no memory.
  Stack* add(const Caller& caller, const Search& search, std::span<const std::int32_t> offsets);

  // Arrays of varying size on the stack give one site any number of depths.
  [[nodiscard]] bool is_full() const {
    return stacks_.size() >= kMostStacks || words_.size() >= kMostWords;
  }
  // No fingerprint may be used after this.
  void clear();
  // The thread's, and not a coroutine's.
  void set_own_stack(std::span<const char> own);

 private:
  static constexpr std::size_t kMostStacks = 1U << 16;
  static constexpr std::size_t kMostWords = 16 * kMostStacks;

  struct Word {
    std::int32_t offset;  // 0 ends a stack's words.
    std::uint32_t low_bits;
  };
  struct Siblings {
    std::uint32_t first;
    std::uint32_t count;
  };

  // A coroutine's stack may be made again, shorter, where this one was. A word of it is safe to
  // read only once those before it have been found unchanged.
  [[nodiscard]] const Word* first_changed(std::uint32_t from, const Caller& caller) const {
    const Word* word = &words_[from];
    while (word->offset != 0 &&
           likely(static_cast<std::uint32_t>(caller.stack[word->offset]) == word->low_bits)) {
      ++word;
    }
    return word;
  }
  // The keys of a fork's branches: for a stack with another return address in that word, and for
  // one whose next lies elsewhere.
  [[nodiscard]] std::uint64_t branch_by_value(std::uint32_t fork, const Caller& caller) const;
  static std::uint64_t branch_elsewhere(std::uint32_t fork);

  GrowingArray<Word> words_;
  GrowingArray<Stack> stacks_;
  FlatMap<Siblings> by_caller_;
  FlatMap<std::uint32_t> branches_;
  std::uintptr_t own_stack_end_ = 0;
  std::size_t own_stack_bytes_ = 0;
};

}  // namespace lastin::mpi
