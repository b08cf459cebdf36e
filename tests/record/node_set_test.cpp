#include "base/node_set.h"

#include <set>

#include "support/property.h"

namespace lastin {
namespace {

// Dense or sparse, and now and then against the highest node number.
NodeSet draw_set(std::set<NodeId>& model) {
  const auto span = between<std::uint32_t>(1, 600);
  const std::uint32_t base = one_in(3) ? kMaxNodes - span : 0;
  const std::uint32_t longest = one_in(2) ? 0 : 30;
  NodeSet set;
  for (auto left = between(0, 120); left > 0; --left) {
    const std::uint32_t first = base + between<std::uint32_t>(0, span - 1);
    const std::uint32_t last = std::min(first + between<std::uint32_t>(0, longest), kMaxNodes - 1);
    set.add(NodeSet::Range{first, last});
    for (std::uint32_t node = first; node <= last; ++node) model.insert(NodeId{node});
  }
  return set;
}

RC_GTEST_PROP(NodeSet, BehavesAsASetOfSeparateRanges, ()) {
  std::set<NodeId> model;
  NodeSet set = draw_set(model);
  set.add(draw_set(model));
  RC_ASSERT(set.nodes() == std::vector(model.begin(), model.end()));
  RC_ASSERT(set.size() == model.size());
  for (std::uint32_t i = 0; i < 650; ++i) {
    for (const NodeId node : {NodeId{i}, NodeId{kMaxNodes - 1 - i}}) {
      RC_ASSERT(set.contains(node) == model.contains(node));
    }
  }
  for (std::size_t i = 1; i < set.ranges().size(); ++i) {
    RC_ASSERT(set.ranges()[i].first > set.ranges()[i - 1].last + 1);
  }
}

RC_GTEST_PROP(NodeSet, LeavesOutExactlyAnothersNodes, ()) {
  std::set<NodeId> model;
  std::set<NodeId> left_out;
  const NodeSet rest = draw_set(model).without(draw_set(left_out));
  NodeSet expected;
  for (const NodeId node : model) {
    if (!left_out.contains(node)) expected.add(node);
  }
  RC_ASSERT(rest.to_string() == expected.to_string());
}

RC_GTEST_PROP(NodeSet, SurvivesEncodingInABitANode, ()) {
  std::set<NodeId> model;
  const NodeSet set = draw_set(model);
  ByteWriter out;
  set.encode(out);
  ByteReader in(out.view());
  RC_ASSERT(NodeSet::decode(in) == set);
  RC_ASSERT(in.done());
  const std::size_t span = model.empty() ? 0 : raw(*model.rbegin()) - raw(*model.begin());
  RC_ASSERT(out.size() <= span / 8 + 8);
}

TEST(NodeSet, PrintsRanges) {
  NodeSet set = NodeSet::of_range(NodeId{0}, NodeId{3});
  set.add(NodeId{7});
  EXPECT_EQ(set.to_string(), "0-3,7");
}

TEST(NodeSet, RefusesANodePastTheLimit) {
  ByteWriter out;
  for (const std::uint32_t number : {2U, kMaxNodes - 1, 1U}) out.varint(number);
  ByteReader in(out.view());
  EXPECT_THROW(NodeSet::decode(in), Malformed);
}

}  // namespace
}  // namespace lastin
