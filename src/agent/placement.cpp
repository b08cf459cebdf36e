#include "agent/placement.h"

#include <unordered_set>

namespace lastin::agent {
namespace {

// An agent receives and merges each child's rows, which costs it as much as a dozen ranks of its
// own.
constexpr std::uint32_t kDefaultFanIn = 16;

}  // namespace

Placement::Placement(AgentOf agent_of, NodeId self, std::uint32_t fan_in)
    : agent_of_(std::move(agent_of)), self_(self), fan_in_(fan_in != 0 ? fan_in : kDefaultFanIn) {}

NodeId Placement::read_agent(ByteReader& in) const {
  const NodeId agent = read_rank(in);
  if (agent_of(agent) != agent) throw Malformed("a rank is named as an agent");
  return agent;
}

const Group& Placement::group(const NodeSet& members) {
  if (const auto known = groups_.find(members); known != groups_.end()) return known->second;
  if (members.empty() || members.ranges().back().last >= ranks()) {
    throw Malformed("a group has members that are no ranks");
  }
  Group group{members, hash_name(members.to_string())};
  std::unordered_set<NodeId> seen;
  for (const NodeId rank : members.nodes()) {
    if (is_local(rank)) group.local.push_back(rank);
    if (seen.insert(agent_of(rank)).second) group.agents.push_back(agent_of(rank));
  }
  const auto own =
      static_cast<std::size_t>(std::ranges::find(group.agents, self_) - group.agents.begin());
  if (own > 0 && own < group.agents.size()) group.parent = group.agents[(own - 1) / fan_in_];
  for (std::size_t i = own * fan_in_ + 1; i <= (own + 1) * fan_in_ && i < group.agents.size();
       ++i) {
    group.children.push_back(group.agents[i]);
  }
  return groups_.emplace(members, std::move(group)).first->second;
}

const NodeSet& Placement::subtree(const Group& group, NodeId agent) const {
  const auto [known, added] = group.subtrees.try_emplace(agent);
  NodeSet& members = known->second;
  if (!added) return members;
  std::unordered_set<NodeId> below{agent};
  for (std::size_t i = 1; i < group.agents.size(); ++i) {
    if (below.contains(group.agents[(i - 1) / fan_in_])) below.insert(group.agents[i]);
  }
  for (const NodeId rank : group.members.nodes()) {
    if (below.contains(agent_of(rank))) members.add(rank);
  }
  return members;
}

NodeSet Placement::served_by(const NodeSet& agents) const {
  NodeSet served;
  for (std::uint32_t rank = 0; !agents.empty() && rank < ranks(); ++rank) {
    if (agents.contains(agent_of(NodeId{rank}))) served.add(NodeId{rank});
  }
  return served;
}

NodeSet agents_among(const std::vector<NodeId>& agent_of) {
  NodeSet agents;
  for (const NodeId agent : agent_of) agents.add(agent);
  return agents;
}

}  // namespace lastin::agent
