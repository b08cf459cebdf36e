// The nodes whose programs are over while the run goes on, and what those have left undone. A wait
// for that can never end, whatever any thread does, so it fails the run.
#pragma once

#include <map>
#include <optional>

#include "arrival/layout.h"
#include "arrival/post.h"

namespace lastin {

// Nodes' sets merge in any order to the same result.
class Departures {
 public:
  // A barrier's first generation that lacks a node's arrival.
  struct Missed {
    Generation generation{};
    NodeId node{};
    auto operator<=>(const Missed&) const = default;
  };
  // What a wait needs in vain. `how` completes "node 5 ...".
  struct Lack {
    NodeId node{};
    std::string how;
    auto operator<=>(const Lack&) const = default;
  };

  // `cause` is given for a node that is over only since its ops wait for another that has left.
  void add(NodeId node, const std::optional<Lack>& cause);
  // For each barrier of which that node is a member, if it has made it.
  void add(BarrierId barrier, Missed missed);
  void merge(ByteReader& in);
  void encode(ByteWriter& out) const;

  [[nodiscard]] const NodeSet& nodes() const { return nodes_; }
  [[nodiscard]] std::optional<Missed> missed(BarrierId barrier, const NodeSet& members,
                                             Generation first) const;
  // The same, unless that node was itself held up.
  [[nodiscard]] Lack origin_of(const Lack& lack) const;

  bool operator==(const Departures&) const = default;

 private:
  struct AtBarrier {
    NodeSet makers;
    Missed earliest;
    bool operator==(const AtBarrier&) const = default;
  };

  void add(BarrierId barrier, const AtBarrier& more);
  void add_held_up(const NodeSet& nodes, const Lack& cause);

  NodeSet nodes_;
  std::map<BarrierId, AtBarrier> barriers_;
  NodeSet held_up_;
  Lack cause_;  // Of one of those.
};

}  // namespace lastin
