// What steps read from a chain: when its runs were, and its loops, which are stretches in which a
// few ops come round again and again.
#pragma once

#include <span>

#include "base/link_kind.h"
#include "record/record.h"

namespace lastin {

// It is time inside a call, and no op of the program's.
inline bool is_call(const Link& link) { return kind_of_name(link.op.name()) != LinkKind::work; }

// Those that follow each other on the path. The ones after a fold do not.
std::span<const Link> walked_links(const Chain& chain);

// When the run of the cause's link ended. Behind a fold, a chain no longer says so.
std::optional<Nanos> end_of_run_ns(const Record& record, const Cause& cause);

struct OpShare {
  Label op;
  double share = 0;
};
// How the links' usual time divides among their ops, the largest first. Calls and trifles go with
// the rest, so the shares add up to 1, unless there are none.
std::vector<OpShare> op_shares(std::span<const Link> links);

struct LongerLoop {
  std::vector<OpShare> ops;
  std::size_t link = 0;  // Its latest.
  bool on_one_rank = false;
  std::uint32_t turns = 0;
  Nanos usual_ns = 0;
  Nanos extra_ns = 0;  // Of its further turns, with no delay in them.
};
// The loop that turns more often than in `usual`. Nothing if none does, or if the folds hide which.
std::optional<LongerLoop> longer_loop(const Chain& chain, const Chain& usual);

// What the last rank's lead tells of who made a loop's further turns, which cost the step
// `lost_ns`. `usual` are the usual steps' generations, the shortest first.
enum class Turned : std::uint8_t { all, one_rank, cannot_tell };
Turned who_turned(const Record& record, const LongerLoop& loop, Nanos lost_ns,
                  std::span<const Record* const> usual);

// A loop that `usual` lacks, of runs that are each too short for a cause, but which one rank takes
// far longer for than is typical, and than its peers meanwhile. It is taken to fill the fold if
// that is what the step `lost_ns`.
std::optional<Cause> one_ranks_new_loop(const Chain& chain, const Chain& usual, Nanos lost_ns);

}  // namespace lastin
