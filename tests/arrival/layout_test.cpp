#include "arrival/layout.h"

#include <numeric>
#include <set>

#include "support/fake_post.h"
#include "support/property.h"

namespace lastin {
namespace {

std::vector<NodeId> ancestry(const Tree& tree, NodeId node) {
  std::vector<NodeId> line{node};
  while (const auto parent = tree.parent(line.back())) {
    line.push_back(*parent);
    RC_ASSERT(line.size() <= tree.members().size());
  }
  return line;
}

// Parents, children, subtrees and hops all tell of the same tree.
void check_consistent(const Tree& tree) {
  const std::vector<NodeId> members = tree.members().nodes();
  std::map<NodeId, NodeSet> below;
  std::map<NodeId, std::vector<NodeId>> children;
  for (const NodeId node : members) {
    const std::vector<NodeId> line = ancestry(tree, node);
    RC_ASSERT(line.back() == tree.root());
    for (const NodeId above : line) below[above].add(node);
    if (line.size() > 1) children[line[1]].push_back(node);
  }
  for (const NodeId node : members) {
    RC_ASSERT(tree.subtree(node) == below[node]);
    RC_ASSERT(tree.children(node) == children[node]);
    const NodeId to = *rc::gen::elementOf(members);
    if (to == node) continue;
    const std::vector<NodeId> line = ancestry(tree, to);
    const auto here = std::ranges::find(line, node);
    RC_ASSERT(tree.next_hop(node, to) == (here != line.end() ? *(here - 1) : *tree.parent(node)));
  }
}

RC_GTEST_PROP(Tree, CombinesEachHostFirstWithinTheFanIn, ()) {
  const auto hosts = between<std::uint32_t>(1, 12);
  const auto fan_in = between<std::uint32_t>(1, 9);
  std::vector<std::uint32_t> host_of(between<std::size_t>(1, 120));
  NodeSet members;
  std::set<std::uint32_t> used;
  for (std::uint32_t node = 0; node < host_of.size(); ++node) {
    host_of[node] = between<std::uint32_t>(1, hosts);
    if (one_in(3) && node + 1 < host_of.size()) continue;
    members.add(NodeId{node});
    used.insert(host_of[node]);
  }
  const Tree tree(members, host_of, fan_in);
  check_consistent(tree);
  RC_ASSERT(tree.root() == members.nodes().front());

  std::size_t crossings = 0;
  for (const NodeId node : members.nodes()) {
    const std::vector<NodeId> children = tree.children(node);
    const auto far = static_cast<std::size_t>(std::ranges::count_if(
        children, [&](NodeId child) { return host_of[raw(child)] != host_of[raw(node)]; }));
    RC_ASSERT(far <= fan_in && children.size() - far <= fan_in);
    crossings += far;
  }
  RC_ASSERT(crossings == used.size() - 1);
}

RC_GTEST_PROP(Tree, TakesAnyShapeFromParents, ()) {
  std::map<NodeId, NodeId> parents;
  for (auto left = between(1, 60); left > 0; --left) {
    const NodeId node{between<std::uint32_t>(0, 200)};
    parents.emplace(node, parents.empty() ? node : (*rc::gen::elementOf(parents)).first);
  }
  const Tree tree(parents);
  check_consistent(tree);
  for (const auto& [node, parent] : parents) RC_ASSERT(tree.parent(node).value_or(node) == parent);
}

TEST(Tree, RefusesParentsThatMakeNoTree) {
  const auto build = [](const std::vector<std::uint32_t>& list) {
    std::map<NodeId, NodeId> parents;
    for (std::uint32_t node = 0; node < list.size(); ++node)
      parents[NodeId{node}] = NodeId{list[node]};
    return Tree(parents);
  };
  EXPECT_THROW(build({}), std::invalid_argument);
  EXPECT_THROW(build({1, 0}), std::invalid_argument);
  EXPECT_THROW(build({0, 1}), std::invalid_argument);
  EXPECT_THROW(build({0, 2, 1}), std::invalid_argument);
  EXPECT_THROW(build({0, 5}), std::invalid_argument);
}

TEST(Tree, IsNoDeeperThanItMustBe) {
  const Tree tree = tree_of(1 + 8 + 64 + 512 + 4'096, 8);
  for (const NodeId node : tree.members().nodes()) ASSERT_LE(ancestry(tree, node).size(), 5);
}

TEST(Tree, ChoosesItsFanInBySize) {
  for (const auto& [nodes, fan_in] : {std::pair(16U, 4U), {1'000, 10}, {65'536, 16}}) {
    const Tree tree(NodeSet::of_range(NodeId{0}, NodeId{nodes - 1}),
                    std::vector<std::uint32_t>(nodes), 0);
    EXPECT_EQ(tree.children(tree.root()).size(), fan_in);
  }
}

TEST(Tree, CrossesTheNetworkAsSeldomAs32ChildrenAllow) {
  for (const auto& [hosts, children, levels] :
       {std::tuple(1U, 0U, 0U), {33, 32, 1}, {34, 6, 2}, {1'057, 32, 2}, {1'058, 10, 3}}) {
    std::vector<std::uint32_t> host_of(hosts);
    std::iota(host_of.begin(), host_of.end(), 0);
    const Tree tree(NodeSet::of_range(NodeId{0}, NodeId{hosts - 1}), host_of, 0);
    EXPECT_EQ(tree.children(tree.root()).size(), children);
    std::size_t deepest = 0;
    for (const NodeId node : tree.members().nodes())
      deepest = std::max(deepest, ancestry(tree, node).size() - 1);
    EXPECT_EQ(deepest, levels);
  }
}

}  // namespace
}  // namespace lastin
