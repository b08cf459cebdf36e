// What is saved about one generation of one barrier. docs/answers.md gives the meaning to users.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/label.h"
#include "base/node_set.h"
#include "record/slow_file.h"

namespace lastin {

// A walk stops here and ends its chain with the path's summary, which adds a few links.
inline constexpr std::size_t kMaxWalkedLinks = 10'000;
inline constexpr std::size_t kMaxChains = 4;

enum class DelayedBy : std::uint8_t { event, message, worker, spawn, barrier, start, folded };
// `profiler` is time that lastin took, and `unknown` a wait that cannot be put on any node.
enum class CauseKind : std::uint8_t { op, message, relay, profiler, unknown };
// With `all`, the nodes did alike, and the cause's node is only the one that was on the path.
// With `link`, a message was slow between two hosts, and either or neither may be at fault.
enum class CauseScope : std::uint8_t { node, all, link };
// `runnable` is waiting for a core.
enum class ThreadState : std::uint8_t { running, runnable, blocked, stopped };
enum class Verdict : std::uint8_t { clear, tie, transit };

constexpr bool is_charged_to_node(CauseKind kind, CauseScope scope) {
  return scope == CauseScope::node && kind != CauseKind::profiler && kind != CauseKind::unknown;
}

// An unusually long stretch between two ops: a slow message, a node that sat on one, the
// profiler's own work, or a wait for nobody knows whom.
struct Stall {
  CauseKind kind = CauseKind::relay;
  NodeId node{};  // The node to blame, or for `profiler` and `unknown` the one that waited.
  NodeId peer{};  // The other end of a message. For the other kinds it equals `node`.
  Nanos duration_ns = 0;
  Nanos typical_ns = 0;
  bool operator==(const Stall&) const = default;
};

struct Crossing {
  Label barrier;
  Generation generation{};
  bool operator==(const Crossing&) const = default;
};

// What a thread did for most of a run, as in Cause.
struct Activity {
  ThreadState state = ThreadState::running;
  std::vector<Label> stack;
  // What the other ranks took for the op meanwhile, if that is known: zero if they did not run it.
  std::optional<Nanos> peers_ns;
  SlowFile file;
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
  // Of a long run under MPI that is no cause of its generation, but may be one of its step.
  std::shared_ptr<const Activity> activity;
  bool operator==(const Link&) const = default;
};

// The part of a path that a chain sums up instead of listing.
struct Fold {
  std::uint64_t links = 0;  // Zero if they were not counted.
  Nanos total_ns = 0;
  bool operator==(const Fold&) const = default;
};

// Links from an arrival backwards. With a fold, the last walked link and all after it are delayed
// by `folded`; those after it are the links with most excess from the part that was not walked.
struct Chain {
  std::vector<Link> links;
  std::optional<Generation> continues_in;  // An earlier record holds the next link.
  std::optional<Fold> fold;
  // The delays in the part that earlier records hold, in case those are lost
  // (record/lost_record.h). They are not stored, and are no part of the chain's value.
  std::vector<Link> older;
  bool operator==(const Chain& other) const {
    return links == other.links && continues_in == other.continues_in && fold == other.fold;
  }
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
  // Rankings charge a delay once, however many barriers it held up (query/costs/charged_once.h).
  // Runs in different barriers are one if they agree in kind, node, peer and a nonzero id. So a
  // producer gives a delay the same id from whichever walk it is reached: for an op, that of its
  // run with most excess; for a stall, that of the op next to it, always on the same side. A node's
  // ids must not repeat within a run. Within one barrier nothing is merged: a walk must end at what
  // an earlier generation's record holds.
  OpId op_id{};
  CauseScope scope = CauseScope::node;
  std::uint32_t runs = 1;            // Of the op on the path. The two times are sums over them.
  std::optional<ThreadState> state;  // In which most of the excess was spent.
  std::vector<Label> stack;          // Functions and their sources in the delay, innermost first.
  // If so, the stack is only that of so much of the op's end, and the delay may have been earlier.
  std::optional<Nanos> sampled_ns;
  SlowFile file;

  [[nodiscard]] bool charged_to_node() const { return is_charged_to_node(kind, scope); }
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

// The generations of a step that end at one call, beside those of the usual step.
struct Phase {
  Label call;
  std::uint64_t runs = 0;
  std::uint64_t usual_runs = 0;
  Nanos duration_ns = 0;
  Nanos usual_ns = 0;
  bool operator==(const Phase&) const = default;
};

// A time step of an MPI program is a stretch of one barrier's generations.
struct Step {
  Label barrier;
  Generation first{};
  Generation last{};
  Nanos jitter_limit_ns = 0;  // A step up to this long is not slow.
  std::vector<Phase> grown;   // The phases that made it longer than usual, worst first.
  Label waited_in;            // The call at which the record's chain ends.
  bool operator==(const Step&) const = default;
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
  std::vector<Cause> other_causes;  // The rest that matter, worst first. None without `cause`.
  std::vector<Chain> chains;        // The first holds the cause, or else starts at `ready_last`.
  // Under MPI, the collective's call path, as in "main:7 > solve:12 > MPI_Allreduce". For a step it
  // is that of the call at which steps begin, and empty if the program marks them.
  Label call;
  std::optional<Step> step;
  // Where only a sample is walked, this one was drawn with a chance of one in so many. Its causes
  // count as often in sums over generations.
  std::uint32_t stands_for = 1;
  bool among_ordinary = false;  // If it stands for others, they are ordinary and not `unexamined`.
  // There was reason to look for a cause, or no means to tell, and lastin could not look. Of a
  // step, that holds for much of what it lost. See is_ordinary() in columns.h.
  bool unexamined = false;
  // Read from a store of format 1, which knew one cause, and nothing of it from `op_id` on.
  bool format_1 = false;
  // Under MPI, how long the members waited, in sum, divided by all but one of them. It counts their
  // lead on the last arrival, and what earlier calls of the generation took beyond their routine.
  // It needs a walked generation of a millisecond or more, whose members came by the same call.
  // Stores of released versions lack it.
  std::optional<Nanos> mean_wait_ns;

  // `cause`, then the others.
  template <class Take>
  void each_cause(Take take) const {
    if (cause) take(*cause);
    for (const Cause& other : other_causes) take(other);
  }
  // It is a step whose number comes from counting calls, and not from the program's marks.
  [[nodiscard]] bool step_was_found() const { return step && !call.name().empty(); }
  [[nodiscard]] Verdict verdict() const {
    if (waited_on && waited_on->node != ready_last && !ties.contains(waited_on->node)) {
      return Verdict::transit;
    }
    return ties.empty() ? Verdict::clear : Verdict::tie;
  }
  bool operator==(const Record&) const = default;
};

}  // namespace lastin
