// Tells apart the places that call MPI, several frames up the stack, in a few nanoseconds.
//
// A stack is unwound once. That also shows where on it each return address lay, so later calls at
// the same depth only compare those words, starting with the site that came next last time.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "probe/mpi/flat_map.h"
#include "probe/mpi/process.h"
#include "timeline/libraries.h"

namespace lastin::mpi {

// Where a wrapper was called from.
struct Caller {
  const char* call;               // Empty for a region's edge.
  const std::uintptr_t* stack;    // Just above the wrapper's return address, which is stack[-1].
  std::uint64_t region_hash = 0;  // Of the name of the region that begins here.
};

// One thread's view. An op is known by the sites at its two ends, and the region around it.
class CallSites {
 public:
  static constexpr std::size_t kProgramFrames = timeline::kInnerFrames;

  explicit CallSites(std::uint16_t lane) : lane_(lane) {}

  // Whether the op that ends at this call is the one that came next last time.
  [[nodiscard]] bool expects(const Caller& caller) const {
    return likely(next_->region == region_) && next_->stack.matches(caller);
  }
  [[nodiscard]] timeline::OpIndex expected() const { return next_->index; }
  timeline::OpIndex take_expected() { return take(next_); }
  // The op that ends at any other call, or at the edge of `region`.
  timeline::OpIndex find(const Caller& caller, std::string_view region = {});
  // The latest op has ended at a region's edge.
  void begin_region();
  void end_region();
  // For another thread, whose stack is elsewhere.
  void restart();

 private:
  static constexpr std::size_t kMaxStacks = 8'192;
  static constexpr std::size_t kMaxWords =
      kProgramFrames + 3;  // The rest are for bindings, or outer frames.

  // Where a stack's return addresses lie, and a digest of them and of the call.
  struct Fingerprint {
    const std::uintptr_t* pointer = nullptr;
    std::uint64_t digest = 0;
    std::array<std::int32_t, kMaxWords> offsets{-1, -1, -1, -1, -1, -1, -1, -1};

    [[nodiscard]] std::uint64_t digest_now(const Caller& caller) const {
      auto sum = reinterpret_cast<std::uint64_t>(caller.call) + caller.region_hash;
#pragma GCC unroll 8
      for (const std::int32_t offset : offsets) sum = std::rotl(sum, 24) + caller.stack[offset];
      return sum;
    }
    [[nodiscard]] bool matches(const Caller& caller) const {
      return likely(pointer == caller.stack) && likely(digest == digest_now(caller));
    }
  };
  struct Stack {
    Fingerprint fingerprint;
    timeline::SiteIndex site = 0;  // None if Python's frames are part of it.
    Stack* sibling = nullptr;      // Another with the same return address and depth.
  };
  // One cache line. A model has thousands, and MPI pushes them out of the first cache, so they lie
  // in the order in which they first ran.
  struct alignas(64) Op {
    Op* next;
    Fingerprint stack;  // The latest that has led to `site`.
    timeline::SiteIndex site;
    timeline::SiteIndex region;
    timeline::OpIndex index;
  };

  timeline::OpIndex take(Op* op) {
    last_ = op;
    next_ = op->next;
    __builtin_prefetch(next_);
    return op->index;
  }
  const Stack* stack_of(const Caller& caller, std::string_view region);
  // Adds the frames to `note`. False if it has stopped at Python's.
  static bool unwind(const Caller& caller, Fingerprint& stack, timeline::Note& note);
  timeline::SiteIndex python_site(const Caller& caller, std::uint64_t digest);
  timeline::OpIndex advance(timeline::SiteIndex site, const Fingerprint& stack);
  Op* add_op(timeline::SiteIndex site);

  Op* last_ = &start_;
  Op* next_ = &start_;                // A copy, since the last op may have left the cache.
  timeline::SiteIndex region_ = 0;    // The innermost.
  timeline::SiteIndex unlisted_ = 0;  // The latest site that had no room for its op.
  std::size_t depth_ = 0;
  std::array<timeline::SiteIndex, 64> regions_{};  // By depth. Deeper ones share the last.
  std::uint16_t lane_;
  Buffer<Stack> stacks_{kMaxStacks};
  std::size_t stacks_used_ = 0;
  FlatMap<Stack*> by_caller_;
  FlatMap<timeline::SiteIndex> python_sites_;  // By a hash of all their frames.
  Op* pool_ = nullptr;
  std::size_t pool_left_ = 0;
  FlatMap<Op*> ops_;
  Op start_{&start_, {}, 0, 0, timeline::kOtherOps};
  timeline::Note note_;  // Not on the stack, which may be a small one of the program's.
};

}  // namespace lastin::mpi
