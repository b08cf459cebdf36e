// Which agent serves each rank, and the trees of agents that follow from that. An agent is known
// by its lowest rank.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/node_set.h"

namespace lastin::agent {

// A set of ranks, as one agent sees it.
struct Group {
  NodeSet members;
  std::uint64_t hash = 0;
  std::vector<NodeId> local;   // This agent's members, ascending.
  std::vector<NodeId> agents;  // By lowest member, and laid out as a heap. The first is the root.
  std::optional<NodeId> parent;
  std::vector<NodeId> children;
  mutable std::map<NodeId, NodeSet> subtrees;  // Those that have been asked for.
};

class Placement {
 public:
  // By rank. Simulated agents share it.
  using AgentOf = std::shared_ptr<const std::vector<NodeId>>;

  Placement(AgentOf agent_of, NodeId self, std::uint32_t fan_in);

  [[nodiscard]] NodeId self() const { return self_; }
  [[nodiscard]] std::uint32_t ranks() const {
    return static_cast<std::uint32_t>(agent_of_->size());
  }
  [[nodiscard]] NodeId agent_of(NodeId rank) const { return (*agent_of_)[raw(rank)]; }
  [[nodiscard]] bool is_local(NodeId rank) const { return agent_of(rank) == self_; }
  // These two throw Malformed for a number that is no rank, or no agent.
  [[nodiscard]] NodeId read_rank(ByteReader& in) const { return in.id(NodeId{ranks() - 1}); }
  [[nodiscard]] NodeId read_agent(ByteReader& in) const;

  // The reference stays valid. Throws Malformed if a member is no rank.
  const Group& group(const NodeSet& members);
  const Group& world() { return group(NodeSet::of_range(NodeId{0}, NodeId{ranks() - 1})); }
  // The members that `agent` and those below it serve.
  [[nodiscard]] const NodeSet& subtree(const Group& group, NodeId agent) const;
  [[nodiscard]] NodeSet served_by(const NodeSet& agents) const;

 private:
  AgentOf agent_of_;
  NodeId self_;
  std::size_t fan_in_;
  std::map<NodeSet, Group> groups_;
};

// The ranks that are agents.
NodeSet agents_among(const std::vector<NodeId>& agent_of);

}  // namespace lastin::agent
