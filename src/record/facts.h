// What is saved about an MPI run beside its generations, so that readers can work out its time
// steps (src/steps). Nothing here is a guess, and no piece needs another to have been saved: after
// a fault, any may be missing or come twice.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/label.h"
#include "base/node_set.h"

namespace lastin {

// The call path of a mark. It also begins the name of each barrier whose generations are marked
// steps that no communicator covers.
inline constexpr std::string_view kMarkCall = "lastin_step";
inline constexpr std::string_view kSpawned =
    "the program called MPI_Comm_spawn, and collectives with spawned processes are not recorded";
inline constexpr std::uint64_t kHighestStep = INT64_MAX;

// How often each collective was called in some generations of a barrier, saved or not.
struct CallCounts {
  std::string barrier;
  Generation first{};
  Generation end{};
  Nanos to_ns = 0;                                            // The last one's trigger.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> runs;  // By hash_name() of the call path.
  bool operator==(const CallCounts&) const = default;
};

// The call that made a barrier's communicator.
struct CommunicatorMade {
  std::string barrier;
  std::string call;
  bool again = false;  // It has been freed and made anew since.
  bool operator==(const CommunicatorMade&) const = default;
};

// Ranks that count their steps together with lastin_step(). Their steps have a log of their own.
struct Markers {
  NodeSet ranks;  // Never empty.
  NodeSet among;  // With those that take the same steps and do not mark them.

  [[nodiscard]] std::string log() const;
  bool operator==(const Markers&) const = default;
};

// The lowest rank of a part of the world has doubled the number of its messages with a rank outside
// it, or of its collectives that are no generation on a communicator that reaches outside.
struct Exchange {
  NodeId rank{};
  NodeSet peers;
  Nanos at_ns = 0;
  bool operator==(const Exchange&) const = default;
};

// A piece of the log kFactsLog: what one agent has learnt since its last.
struct Facts {
  Nanos at_ns = 0;
  Nanos began_ns = 0;              // When rank 0 left MPI_Init, or zero.
  std::vector<std::string> calls;  // The paths that it has counted for the first time.
  std::vector<CallCounts> counts;
  std::vector<CommunicatorMade> made;
  std::vector<Markers> markers;
  bool spawned = false;  // A rank has started processes, whose communicators are not recorded.
  NodeSet may_mark;      // Ranks whose program refers to lastin_step().
  std::vector<Exchange> exchanges;
  // It was saved in or just after an agent's outage, so facts of earlier times may follow it.
  bool in_outage = false;
  bool operator==(const Facts&) const = default;
};

// From the last rank's mark of a step to the last rank's mark of the next.
struct MarkedStep {
  enum class End : std::uint8_t {
    in_next,    // It ends inside the generation after `last`,
    with_last,  // or just as `last` does.
    unmarked,   // No mark followed, so its last generations may come after the loop.
    lost        // Some ranks' marks of it never came, so only its number is sure.
  };

  Generation number{};
  Nanos start_ns = 0;
  Nanos end_ns = 0;
  // The generations that this last rank entered between its own two marks.
  Label barrier;
  Generation first{};
  Generation last{};
  End end = End::in_next;
  Nanos ahead_ns = 0;       // From `end_ns` until that rank entered the next generation.
  std::uint32_t ranks = 0;  // That marked it.
  // Only if it is `unmarked`: when they entered the loop's last call of any kind, or else zero.
  Nanos loop_end_ns = 0;
  bool operator==(const MarkedStep&) const = default;
};

// When one rank returned from its calls that are no generation: a piece of a log of its own.
struct TimedCalls {
  // A call that is reached from one other.
  struct Op {
    std::uint32_t index = 0;
    std::uint64_t first_run = 0;  // Counts from 0. Only then are the next two given.
    std::string call;
    Nanos began_ns = 0;          // The work before that run.
    std::vector<Nanos> left_ns;  // Ascending. They are saved to a microsecond.
    bool last = false;           // The rank has ended, and made no more.
    bool operator==(const Op&) const = default;
  };

  NodeId rank{};
  std::vector<Op> ops;

  static std::string log_of(NodeId rank);
  bool operator==(const TimedCalls&) const = default;
};

std::string encode_timed_calls(const TimedCalls& calls);
std::string encode_facts(const Facts& facts);
// Takes rising numbers.
std::string encode_marked_steps(std::span<const MarkedStep> steps);
// These are safe on any bytes: they throw Malformed.
TimedCalls decode_timed_calls(std::string_view piece);
Facts decode_facts(std::string_view piece);
std::vector<MarkedStep> decode_marked_steps(std::string_view piece);

}  // namespace lastin
