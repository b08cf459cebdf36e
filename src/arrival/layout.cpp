#include "arrival/layout.h"

#include <algorithm>
#include <span>
#include <stdexcept>
#include <utility>

namespace lastin {
namespace {

// A parent sends to its children one after another, so small groups want few. Every level adds a
// bracket's error, so large groups want more: as few as reach everyone in three levels.
std::size_t fan_in_on_host(std::size_t nodes) {
  constexpr std::size_t kFewest = 4;
  constexpr std::size_t kMost = 16;
  std::size_t k = kFewest;
  while (k < kMost && 1 + k + k * k + k * k * k < nodes) ++k;
  return k;
}

// A level between hosts costs a round trip, which is as long as tens of sends on a quick network,
// and hundreds on a slow one. So there are as few as can be, and no wider than those need.
std::size_t fan_in_between(std::size_t hosts) {
  constexpr std::size_t kMost = 32;
  const auto levels = [hosts](std::size_t k) {
    std::size_t count = 0;
    for (std::size_t reached = 1; reached < hosts; reached = 1 + k * reached) ++count;
    return count;
  };
  std::size_t k = 1;
  while (levels(k) > levels(kMost)) ++k;
  return k;
}

// Hangs the rest of `group` under its first, in up to `fan_in` even, contiguous subtrees.
void branch(std::span<const std::uint32_t> group, std::size_t fan_in,
            std::vector<std::uint32_t>& parent) {
  std::vector<std::span<const std::uint32_t>> open{group};
  while (!open.empty()) {
    const std::uint32_t head = open.back().front();
    std::span<const std::uint32_t> rest = open.back().subspan(1);
    open.pop_back();
    for (std::size_t parts = std::min(fan_in, rest.size()); parts > 0; --parts) {
      const std::size_t size = (rest.size() + parts - 1) / parts;
      parent[rest.front()] = head;
      open.push_back(rest.first(size));
      rest = rest.subspan(size);
    }
  }
}

}  // namespace

Tree::Tree(const NodeSet& members, const std::vector<std::uint32_t>& host_of, std::uint32_t fan_in)
    : members_(members), nodes_(members.nodes()), parent_(nodes_.size()) {
  std::map<std::uint32_t, std::vector<std::uint32_t>> by_host;
  for (std::uint32_t i = 0; i < nodes_.size(); ++i) by_host[host_of[raw(nodes_[i])]].push_back(i);
  std::vector<std::uint32_t> leaders;
  for (const auto& [host, group] : by_host) {
    branch(group, fan_in != 0 ? fan_in : fan_in_on_host(group.size()), parent_);
    leaders.push_back(group.front());
  }
  std::ranges::sort(leaders);
  branch(leaders, fan_in != 0 ? fan_in : fan_in_between(leaders.size()), parent_);
  list_children();
}

Tree::Tree(const std::map<NodeId, NodeId>& parents) : root_(kNone) {
  for (const auto& [node, parent] : parents) members_.add(node);
  nodes_ = members_.nodes();
  for (const auto& [node, parent] : parents) {
    if (!members_.contains(parent)) throw std::invalid_argument("a parent is not a member");
    if (parent == node && std::exchange(root_, index_of(node)) != kNone) {
      throw std::invalid_argument("more than one node is its own parent");
    }
    parent_.push_back(index_of(parent));
  }
  if (root_ == kNone) throw std::invalid_argument("no node is its own parent, as a root must be");
  list_children();
  if (subtree(root()) != members_) throw std::invalid_argument("some parents form a loop");
}

void Tree::list_children() {
  first_child_.assign(nodes_.size(), kNone);
  next_sibling_.assign(nodes_.size(), kNone);
  for (auto i = static_cast<std::uint32_t>(nodes_.size()); i-- > 0;) {
    if (i != root_) next_sibling_[i] = std::exchange(first_child_[parent_[i]], i);
  }
}

std::uint32_t Tree::index_of(NodeId node) const {
  return static_cast<std::uint32_t>(std::ranges::lower_bound(nodes_, node) - nodes_.begin());
}

std::optional<NodeId> Tree::parent(NodeId node) const {
  if (node == root()) return std::nullopt;
  return nodes_[parent_[index_of(node)]];
}

std::vector<NodeId> Tree::children(NodeId node) const {
  std::vector<NodeId> found;
  for (std::uint32_t i = first_child_[index_of(node)]; i != kNone; i = next_sibling_[i]) {
    found.push_back(nodes_[i]);
  }
  return found;
}

NodeSet Tree::subtree(NodeId node) const {
  std::vector<std::uint32_t> found{index_of(node)};
  for (std::size_t next = 0; next < found.size(); ++next) {
    for (std::uint32_t i = first_child_[found[next]]; i != kNone; i = next_sibling_[i]) {
      found.push_back(i);
    }
  }
  std::ranges::sort(found);
  NodeSet set;
  for (const std::uint32_t i : found) set.add(nodes_[i]);
  return set;
}

NodeId Tree::next_hop(NodeId from, NodeId to) const {
  const std::uint32_t here = index_of(from);
  for (std::uint32_t i = index_of(to); i != root_; i = parent_[i]) {
    if (parent_[i] == here) return nodes_[i];
  }
  return nodes_[parent_[here]];
}

Layout::Layout(const RunInfo& run, std::uint32_t fan_in, const NodeSet& world)
    : hosts_(run.hosts), host_of_(run.nodes), fan_in_(fan_in) {
  for (std::uint32_t host = 0; host < run.hosts.size(); ++host) {
    for (const NodeId node : run.hosts[host].nodes.nodes()) host_of_.at(raw(node)) = host;
  }
  world_ = &tree(world.empty() ? NodeSet::of_range(NodeId{0}, NodeId{run.nodes - 1}) : world);
  if (hosts_.empty()) hosts_.push_back({"", world_->members()});
}

const Tree& Layout::tree(const NodeSet& members) const {
  const std::lock_guard lock(mutex_);
  return trees_.try_emplace(members, members, host_of_, fan_in_).first->second;
}

}  // namespace lastin
