// Works out which members an open generation still waits for, without their help. A combiner tells
// its parent only when that differs from what it last said, or at first from all members below it.
// So a generation that is merely long costs no message. Members may be the tree's nodes, or ranks
// that those nodes serve.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>

#include "arrival/post.h"
#include "base/node_set.h"

namespace lastin {

class MissingArrivals {
 public:
  // The members that a node of the tree and those below it serve.
  using MembersBelow = std::function<NodeSet(NodeId)>;

  // Reports are messages of type `waiting`, which begin with the 64 bits of `id`. If arrivals
  // `may_lie_unread` at a parent, each node reviews the first generation that it has yet to pass
  // on, and always reports, since that tells which ones it has.
  MissingArrivals(BarrierId id, std::optional<NodeId> parent, MembersBelow members_below,
                  Post& post, bool may_lie_unread = false)
      : id_(id),
        parent_(parent),
        members_below_(std::move(members_below)),
        post_(post),
        may_lie_unread_(may_lie_unread) {}

  // Takes a message from after its id. Call review() next.
  void on_report(NodeId child, ByteReader& in);
  // Call a few times a second while `open` stays open. It lacks this node's own members in `own`,
  // and the arrivals of the children in `awaited`. A child in `silent` cannot report, so the
  // members below it that are in `silent` stand for the rest. At the root, returns all that are
  // missing if that has changed.
  std::optional<NodeSet> review(Generation open, NodeSet own, std::span<const NodeId> awaited,
                                const NodeSet& silent);

 private:
  struct Report {
    Generation generation{};
    NodeSet missing;
    bool operator==(const Report&) const = default;
  };

  [[nodiscard]] NodeSet missing_below(NodeId child, Generation open, const NodeSet& silent) const;

  BarrierId id_;
  std::optional<NodeId> parent_;
  MembersBelow members_below_;
  Post& post_;
  bool may_lie_unread_;
  std::map<NodeId, Report> reports_;
  std::optional<Report> told_;
};

}  // namespace lastin
