// One communicator, from its making until it is freed, on an agent that serves some of its members.
#pragma once

#include "agent/missing/laggards.h"
#include "agent/missing/missing_members.h"
#include "agent/reduce/reduction.h"
#include "agent/reduce/strands.h"

namespace lastin::agent {

struct Barrier;

inline constexpr std::uint64_t kNeverTicks = ~std::uint64_t{0};

struct Communicator {
  std::uint64_t id = 0;
  std::uint64_t serial = 0;  // Counts in the order of making. Zero until that has been read.
  // "world.split2.rank8" is the part of the third one made from the world whose lowest member is
  // world rank 8. Members make them in the same order, so it is the same on all, and in every run.
  std::string made_name;
  Reduction reduction;
  std::optional<RunTime> passed_until;  // The time of the latest row that has been passed on.
  bool stirred = false;
  std::size_t unmade = 0;                    // Members here that have not made it yet,
  std::size_t unfreed = 0;                   // and those that have not freed it.
  std::optional<std::uint64_t> generations;  // Once it has been freed.
  bool retired = false;                      // All its generations have been passed on.
  bool predates_meeting = false;  // Other agents may have forgotten it before they met this one.

  // Of the lowest member here.
  std::string own_name;  // From MPI_Comm_set_name.
  std::uint64_t named_ticks = 0;
  bool entered = false;    // It has had a generation, which settles that name.
  std::uint64_t site = 0;  // Of the call that made it.
  std::uint64_t created_ticks = 0;
  std::uint64_t first_entered_ticks = kNeverTicks;
  std::uint64_t freed_ticks = kNeverTicks;

  // Its generation 0 is that barrier's `base`. The root decides, and tells the others.
  std::optional<Label> barrier_name;
  std::uint64_t base = 0;
  Barrier* barrier = nullptr;       // On the root.
  std::uint32_t barriers_left = 0;  // For a new name, before its first generation.
  bool recalled = false;            // An earlier agent bound it.

  // A persistent collective is followed as a communicator, and recorded as part of its own.
  std::optional<std::uint64_t> whole;  // That one's id.
  bool has_parts = false;
  std::shared_ptr<Strand> strand;    // On the root, if either of those holds.
  std::shared_ptr<Strands> strands;  // A whole and its parts share them.

  // For `lastin status`.
  std::optional<std::uint32_t> reviews_left;  // While it is listed as active.
  std::optional<std::uint64_t> open_at_review;
  MissingMembers missing;
  std::optional<std::uint64_t> awaited;  // The generation whose missing members were last told.
  Laggards laggards;
  NodeSet told_laggards;

  // Among the generations of the whole, if that is known here.
  [[nodiscard]] std::optional<std::uint64_t> number_of(std::uint64_t generation) const {
    if (strand) return strand->number_of(generation);
    return whole || has_parts ? std::nullopt : std::optional(generation);
  }
  [[nodiscard]] bool finished() const {
    return generations == reduction.open() && unfreed == 0 &&
           (whole || !strands || strands->idle());
  }
};

}  // namespace lastin::agent
