// What is saved about one generation of one barrier. docs/answers.md gives the meaning to users.
#pragma once

#include <optional>
#include <vector>

#include "record/ids.h"
#include "record/label.h"
#include "record/node_set.h"

namespace lastin {

// A walk stops here and ends its chain with the path's summary, which adds a few links.
inline constexpr std::size_t kMaxWalkedLinks = 10'000;
inline constexpr std::size_t kMaxChains = 4;

enum class DelayedBy : std::uint8_t { event, message, worker, spawn, barrier, start, folded };
enum class CauseKind : std::uint8_t { op, message, relay };
enum class Verdict : std::uint8_t { clear, tie, transit };

// An unusually long stretch between two ops: a slow message, or a node that sat on one.
struct Stall {
  CauseKind kind = CauseKind::relay;
  NodeId node{};  // The node to blame.
  NodeId peer{};  // The other end of a message. For a relay it equals `node`.
  Nanos duration_ns = 0;
  Nanos typical_ns = 0;
  bool operator==(const Stall&) const = default;
};

struct Crossing {
  Label barrier;
  Generation generation{};
  bool operator==(const Crossing&) const = default;
};

// One run of one op on the critical path.
struct Link {
  NodeId node{};
  Label op;
  OpId op_id{};
  Nanos duration_ns = 0;
  std::optional<Nanos> typical_ns;
  bool unusual = false;  // The duration lies beyond ordinary jitter.
  DelayedBy delayed_by = DelayedBy::start;
  Nanos wait_ns = 0;                // From the end of what released it to its own start.
  std::optional<Crossing> crossed;  // The trigger that released it, if delayed by a barrier.
  std::vector<Stall> stalls;        // The unusual parts of the wait. Most links have none.
  bool operator==(const Link&) const = default;
};

// The part of a path that a chain sums up instead of listing.
struct Fold {
  std::uint64_t links = 0;
  Nanos total_ns = 0;
  bool operator==(const Fold&) const = default;
};

// Links from an arrival backwards. With a fold, the last walked link and all after it are delayed
// by `folded`; those after it are the links with most excess from the part that was not walked.
struct Chain {
  std::vector<Link> links;
  std::optional<Generation> continues_in;  // An earlier record holds the next link.
  std::optional<Fold> fold;
  bool operator==(const Chain&) const = default;
};

struct Cause {
  CauseKind kind = CauseKind::op;
  NodeId node{};
  NodeId peer{};  // As in Stall; `node` for an op.
  Label op;       // The op that ran long, or the one that a message or relay held up.
  Nanos duration_ns = 0;
  Nanos typical_ns = 0;
  // Its index in the first chain. Empty if it lies between the arrival and the trigger.
  std::optional<std::uint32_t> link;
  // Unsigned, since a collector sums up whatever values a batch decodes to.
  [[nodiscard]] Nanos excess_ns() const {
    return static_cast<Nanos>(static_cast<std::uint64_t>(duration_ns) - typical_ns);
  }
  bool operator==(const Cause&) const = default;
};

struct WaitedOn {
  NodeId node{};
  Label op;
  OpId op_id{};
  EventId precondition{};
  Nanos ready_ns = 0;  // On that node's own clock, since the run's start.
  NodeId held_by{};    // The combiner that sat longest on this arrival,
  Nanos held_ns = 0;   // and for how long.
  bool operator==(const WaitedOn&) const = default;
};

struct Record {
  Generation generation{};
  Nanos triggered_ns = 0;             // On the root's clock, since the run's start.
  Nanos duration_ns = 0;              // Since the previous trigger, or the run's start.
  std::optional<Nanos> usual_ns;      // The median of recent durations.
  std::optional<WaitedOn> waited_on;  // Empty for a collective whose tree cannot be seen.
  NodeId ready_last{};                // The best estimate of who was ready last,
  NodeSet ties;                       // and every other node that may have been.
  Nanos error_ns = 0;
  std::optional<Nanos> margin_ns;
  std::optional<Cause> cause;
  std::vector<Chain> chains;  // The first holds the cause, or else starts at `ready_last`.

  [[nodiscard]] Verdict verdict() const {
    if (waited_on && waited_on->node != ready_last && !ties.contains(waited_on->node)) {
      return Verdict::transit;
    }
    return ties.empty() ? Verdict::clear : Verdict::tie;
  }
  bool operator==(const Record&) const = default;
};

}  // namespace lastin
