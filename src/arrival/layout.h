// Which host each node is on, and the combining trees that follow from that.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/node_set.h"
#include "record/sink.h"

namespace lastin {

// A tree over a set of nodes. Immutable, and the same on every node that builds it.
class Tree {
 public:
  // Each host's nodes form a subtree, and the lowest member is the root.
  // A `fan_in` of zero is chosen by size, for each host and for the hosts together.
  Tree(const NodeSet& members, const std::vector<std::uint32_t>& host_of, std::uint32_t fan_in);
  // From each member's parent, which for the root is itself. Throws std::invalid_argument unless
  // that makes one tree.
  explicit Tree(const std::map<NodeId, NodeId>& parents);

  [[nodiscard]] const NodeSet& members() const { return members_; }
  [[nodiscard]] NodeId root() const { return nodes_[root_]; }
  // The arguments of all these must be members.
  [[nodiscard]] std::optional<NodeId> parent(NodeId node) const;
  [[nodiscard]] std::vector<NodeId> children(NodeId node) const;
  [[nodiscard]] NodeSet subtree(NodeId node) const;
  // The neighbour of `from` that lies on the way to `to`, which is another node.
  [[nodiscard]] NodeId next_hop(NodeId from, NodeId to) const;

 private:
  static constexpr std::uint32_t kNone = kMaxNodes;

  void list_children();
  [[nodiscard]] std::uint32_t index_of(NodeId node) const;

  NodeSet members_;
  std::vector<NodeId> nodes_;  // Ascending. The other vectors hold and take indexes into it.
  std::uint32_t root_ = 0;
  std::vector<std::uint32_t> parent_;
  std::vector<std::uint32_t> first_child_;
  std::vector<std::uint32_t> next_sibling_;
};

// Thread-safe. Simulated nodes share one, so that they share its trees.
class Layout {
 public:
  // With `world`, only those nodes talk to each other, as the agents among a job's ranks do.
  Layout(const RunInfo& run, std::uint32_t fan_in, const NodeSet& world = {});

  [[nodiscard]] std::uint32_t nodes() const { return static_cast<std::uint32_t>(host_of_.size()); }
  [[nodiscard]] std::uint32_t host_of(NodeId node) const { return host_of_[raw(node)]; }
  // A run that lists no hosts has one, without a name.
  [[nodiscard]] const HostInfo& host(NodeId node) const { return hosts_[host_of(node)]; }
  [[nodiscard]] bool same_host(NodeId a, NodeId b) const { return host_of(a) == host_of(b); }
  // The tree over all nodes, which carries start-up, heartbeats, statistics and walks.
  [[nodiscard]] const Tree& world() const { return *world_; }
  [[nodiscard]] bool takes_part(NodeId node) const { return world_->members().contains(node); }
  // Lives as long as the layout.
  [[nodiscard]] const Tree& tree(const NodeSet& members) const;

 private:
  std::vector<HostInfo> hosts_;
  std::vector<std::uint32_t> host_of_;
  std::uint32_t fan_in_;
  mutable std::mutex mutex_;
  mutable std::map<NodeSet, Tree> trees_;
  const Tree* world_;
};

}  // namespace lastin
