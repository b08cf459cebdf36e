// Where the ranks of an MPI job are, and whom they wait for, while they enter and leave no call.
// Agents only gather this. Readers work out who holds the job up (query/live/wait_graph.h).
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/node_set.h"

namespace lastin {

// A log of facts. Each piece replaces the one before, and an empty one says that the job went on.
inline constexpr std::string_view kStallLog = "(facts) stalls";

struct JobStall {
  static constexpr std::size_t kMostStacks = 32;
  static constexpr std::size_t kMostWaits = 256;
  static constexpr std::int64_t kKeyOfFinalize = -1;  // No other collective's is negative.

  enum class Doing : std::uint8_t {
    stopped,
    blocked,  // These three are outside MPI.
    running,
    unsampled,  // Its stack is that of its latest call.
    polling,
    in_call,
    dead  // It ended without MPI_Finalize. Its stack is that of its latest call.
  };
  struct Frame {
    std::string function;
    std::string source;  // "file:line", or empty.
    auto operator<=>(const Frame&) const = default;
  };
  struct Place {
    Doing doing{};
    std::vector<Frame> stack;  // Innermost first.
    auto operator<=>(const Place&) const = default;
  };
  // A peer is given by its distance, so that all ranks of a stencil share a few of these.
  struct Wait {
    enum class Kind : std::uint8_t {
      peer,
      collective,  // For those of `among` that do not have this same wait.
      maybe_peer,  // The call has several messages, and this one may be complete.
      any          // For some of `among`.
    };
    Kind kind{};
    // A peer's rank less the waiter's, or what names a collective. For `any`, 0 or the time since
    // which a rank that seldom polls may have missed a message.
    std::int64_t key = 0;
    NodeSet among;
    auto operator<=>(const Wait&) const = default;
  };

  Nanos since_ns = 0;  // When a rank last entered or left a call, in the run's time.
  Nanos seen_ns = 0;   // It lasted until then at least.
  // Ranks whose agents do not answer are in neither of these.
  std::map<Place, NodeSet> places;
  std::map<Wait, NodeSet> waits;
  // Other ranks or threads go on, and this has only the ranks that have been still unusually long.
  bool partial = false;
  // These have ended while it lasted, and are given as they were before.
  NodeSet dead_since;
  // If `partial`: the agents of these do not answer, so they may not be going on.
  NodeSet silent;

  [[nodiscard]] bool empty() const { return places.empty(); }
  [[nodiscard]] NodeSet ranks() const;
  [[nodiscard]] NodeSet ranks(Doing doing) const;
  // Takes in other ranks'. Past the limits, places lose their stacks and waits become `any`.
  void add(const JobStall& other);
  [[nodiscard]] JobStall of(const NodeSet& some) const;
  bool operator==(const JobStall&) const = default;
};

std::string encode_job_stall(const JobStall& stall);
// Safe on any bytes. Throws Malformed, also if it names a rank that a job of so many lacks.
JobStall decode_job_stall(std::string_view piece, std::uint32_t ranks);

}  // namespace lastin
