// Finds the arrivals that may have been ready last, among intervals on one node's clock.
#pragma once

#include <optional>
#include <vector>

#include "record/trail.h"
#include "tree/post.h"

namespace lastin {

struct Contender {
  OpRef arrival;
  Stamp ready;
};

// A subtree's result, of bounded size however many nodes tie.
struct Standings {
  static constexpr std::size_t kMaxListed = 4;

  std::vector<Contender> listed;  // The best estimate first. Never empty.
  // Spans the contenders that did not fit. Their names follow off the path (tree/crowds.h).
  std::optional<Stamp> crowd;
  std::optional<LocalTime> runner_up;  // The latest estimate among those ruled out.

  // Times are written relative to `base`, which the receiver must be told.
  void encode(LocalTime base, ByteWriter& out) const;
  // Moves the times onto the local clock, widened by the edge's bracket.
  void decode(PeerTime base, const Bracket& bracket, ByteReader& in);
};

// Whose names make up a Standings' crowd.
struct CrowdParts {
  NodeSet nodes;                 // Known here.
  std::vector<NodeId> children;  // Their whole crowds belong to it.
  std::size_t announced = 0;     // How many children will send a crowd, needed or not.

  [[nodiscard]] bool empty() const { return announced == 0 && nodes.empty(); }
};

class Contest {
 public:
  void add(const Contender& contender);
  void add(NodeId child, const Standings& standings);

  // The best estimate so far. There must be one.
  [[nodiscard]] const Contender& leader() const { return contenders_.front(); }
  // Keeps all that could be within `tie_ns` of the latest, and starts afresh.
  void finish(Nanos tie_ns, Standings& standings, CrowdParts& parts);

 private:
  struct Crowd {
    NodeId child;
    Stamp ready;
  };

  std::vector<Contender> contenders_;
  std::vector<Crowd> crowds_;
  std::optional<LocalTime> runner_up_;
};

}  // namespace lastin
