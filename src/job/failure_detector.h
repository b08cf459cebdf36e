// Notices peers that cannot be reached, and passes that up the world tree, around them if need be.
// It reports what was observed, and never guesses which end of a link is at fault.
#pragma once

#include <map>

#include "net/mesh.h"
#include "record/silence.h"

namespace lastin {

class FailureDetector {
 public:
  static constexpr Nanos kTickNs = 200 * kMilli;

  // Agents bear the numbers of ranks, of which their silence says nothing.
  FailureDetector(const Layout& layout, Mesh& mesh, Nanos timeout_ns, bool of_agents = false);

  // Call every kTickNs. True once some peer has been unreachable for the timeout.
  bool tick(LocalTime now);
  // For an agent: the ranks that its kernel shows as stopped. They never time out.
  void set_stopped(NodeSet ranks) { stopped_ = std::move(ranks); }
  void on_report(NodeId from, ByteReader& in);

  [[nodiscard]] Nanos timeout_ns() const { return timeout_ns_; }
  // What this node and those below it observe. On node 0 that is all that is known in the run.
  [[nodiscard]] const Silence& silence() const { return silence_; }
  // This node's unreachable peers, with the rest of each host to which it has lost its link.
  [[nodiscard]] const NodeSet& silent_peers() const { return silent_peers_; }
  // As of the last tick.
  [[nodiscard]] NodeSet unreachable_for(Nanos length_ns) const;

 private:
  struct Report {
    Silence silence;
    LocalTime at;
  };

  [[nodiscard]] Silence observe() const;
  // Sums up, and tells the nearest ancestor that can be reached, if anything changed or `again`.
  void report(bool again);
  void probe_beyond_lost_hosts();
  void send(NodeId node, const Silence& silence);

  const Layout& layout_;
  Mesh& mesh_;
  Nanos timeout_ns_;
  bool of_agents_;
  LocalTime ticked_;
  LocalTime awake_since_;
  NodeSet unreachable_;
  NodeSet stopped_;
  std::map<NodeId, Report> reports_;
  std::optional<NodeId> told_;
  Silence silence_;
  NodeSet silent_peers_;
};

}  // namespace lastin
