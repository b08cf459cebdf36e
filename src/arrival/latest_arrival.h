// Finds the arrivals that may have been ready last, among intervals on one node's clock.
#pragma once

#include <optional>
#include <vector>

#include "arrival/post.h"
#include "record/path_summary.h"

namespace lastin {

struct Candidate {
  OpRef arrival;
  Stamp ready;
};

// A subtree's result, of bounded size however many nodes tie.
struct Standings {
  static constexpr std::size_t kMaxListed = 4;

  HotVector<Candidate> listed;  // The best estimate first. Never empty.
  // Spans the candidates that did not fit. Their names follow off the path
  // (arrival/tie_overflow.h).
  std::optional<Stamp> tie_overflow;
  std::optional<LocalTime> runner_up;  // The latest estimate among those ruled out.

  // Times are written relative to `base`, which the receiver must be told.
  void encode(LocalTime base, ByteWriter& out) const;
  // Moves the times onto the local clock, widened by the edge's bracket.
  void decode(PeerTime base, const Bracket& bracket, ByteReader& in);
};

// Whose names make up a Standings' tie overflow.
struct TieOverflowParts {
  NodeSet nodes;                 // Known here.
  std::vector<NodeId> children;  // Their whole overflows belong to it.
  std::size_t announced = 0;     // How many children will send an overflow, needed or not.

  [[nodiscard]] bool empty() const { return announced == 0 && nodes.empty(); }
};

class LatestArrival {
 public:
  void add(const Candidate& candidate);
  void add(NodeId child, const Standings& standings);

  // The best estimate so far. There must be one.
  [[nodiscard]] const Candidate& leader() const { return candidates_.front(); }
  // Keeps all that could be within `tie_ns` of the latest, and starts afresh.
  void finish(Nanos tie_ns, Standings& standings, TieOverflowParts& parts);

 private:
  struct TieOverflow {
    NodeId child;
    Stamp ready;
  };

  HotVector<Candidate> candidates_;
  std::vector<TieOverflow> tie_overflows_;
  std::optional<LocalTime> runner_up_;
};

}  // namespace lastin
