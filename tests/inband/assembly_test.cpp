#include "inband/assembly.h"

#include "support/fake_post.h"
#include "support/property.h"

namespace lastin {
namespace {

// Ops 1, 2, 3, ... of node 0, back from the arrival.
std::string links_of(std::size_t first, std::size_t count) {
  ByteWriter out;
  for (std::size_t i = first; i < first + count; ++i) {
    WalkedLink{{.op_id = OpId{i + 1}, .duration_ns = 10, .delayed_by = DelayedBy::event}}.encode(
        out);
  }
  return out.str();
}

struct Root {
  Sorting sorting;
  FakePost post{NodeId{1}, sorting};
  Names names{post};
};

RC_GTEST_PROP(Assembly, IsWholeOnlyWithEveryFragmentInAnyOrder, ()) {
  std::vector<std::pair<std::size_t, std::size_t>> parts;
  std::size_t total = 0;
  for (auto left = between(1, 8); left > 0; --left) {
    total += parts.emplace_back(total, between<std::size_t>(1, 5)).second;
  }
  Root root;
  Assembly assembly;
  while (!parts.empty()) {
    RC_ASSERT(!assembly.whole());
    const auto part = *rc::gen::elementOf(parts);
    std::erase(parts, part);
    const auto [first, count] = part;
    const std::string links = links_of(first, count);
    assembly.add({.offset = first,
                  .ending = first + count == total ? WalkEnd::whole : WalkEnd::not_yet,
                  .links = links},
                 root.names);
  }
  RC_ASSERT(assembly.whole());
  const Chain chain = assembly.take();
  RC_ASSERT(chain.links.size() == total);
  for (std::size_t i = 0; i < total; ++i) RC_ASSERT(raw(chain.links[i].op_id) == i + 1);
}

Chain chain_of(WalkEnd ending, const PathSummary& summary, HeldLinks& held,
               std::optional<Generation> lost) {
  const std::string links = links_of(0, 3);
  Root root;
  Assembly assembly;
  assembly.add({.ending = ending, .held_by = Generation{4}, .summary = summary, .links = links},
               root.names);
  assembly.end(Generation{7}, held, {10, 1'000}, lost);
  return assembly.take();
}

TEST(Assembly, WaitsForANameThatTheRootLacks) {
  Root root;
  Assembly assembly;
  const std::string links = links_of(0, 2);
  assembly.add({.ending = WalkEnd::whole, .links = links}, root.names);
  EXPECT_FALSE(assembly.name(root.names));
  EXPECT_EQ(root.sorting.letters.size(), 1);
  root.names.define(0, Label("advect"));
  ASSERT_TRUE(assembly.name(root.names));
  EXPECT_EQ(assembly.take().links.at(1).op.name(), "advect");
}

TEST(Assembly, StopsAtALinkThatAnEarlierRecordHolds) {
  HeldLinks held;
  held.add({.generation = Generation{6}, .chains = {{{Link{.op_id = OpId{3}}}}}}, 16);
  const Chain chain = chain_of(WalkEnd::whole, {}, held, {});
  EXPECT_EQ(chain.links.size(), 2);
  EXPECT_EQ(chain.continues_in, Generation{6});
}

TEST(Assembly, NeverContinuesInADroppedRecord) {
  HeldLinks held;
  EXPECT_EQ(chain_of(WalkEnd::held, {}, held, Generation{3}).continues_in, Generation{4});
  const Chain chain = chain_of(WalkEnd::held, {}, held, Generation{4});
  EXPECT_EQ(chain.continues_in, std::nullopt);
  EXPECT_TRUE(chain.fold);
}

TEST(Assembly, KeepsTheDelaysThatAnEarlierRecordHoldsInCaseThatIsLost) {
  PathSummary summary;
  summary.add({{CauseKind::op, NodeId{8}, NodeId{8}, 900, 10}, {}, OpId{80}, {9, 950}}, {});
  summary.end = {11, 1'010};
  HeldLinks none;
  HeldLinks second;
  second.add({.generation = Generation{6}, .chains = {{{Link{.op_id = OpId{2}}}}}}, 16);
  for (const Chain& chain : {chain_of(WalkEnd::held, summary, none, {}),
                             chain_of(WalkEnd::held, summary, none, Generation{4}),
                             chain_of(WalkEnd::held, summary, second, {})}) {
    ASSERT_EQ(chain.older.size(), 1);
    EXPECT_EQ(chain.older[0].op_id, OpId{80});
    EXPECT_EQ(chain.older[0].duration_ns, 900);
  }
}

TEST(Assembly, AFoldShowsOnlyOutliersSinceThePreviousGenerationAndSumsTheRest) {
  PathSummary summary;
  summary.add({{CauseKind::op, NodeId{8}, NodeId{8}, 900, 10}, {}, OpId{80}, {9, 950}}, {});
  summary.add({{CauseKind::op, NodeId{9}, NodeId{9}, 500, 10}, {}, OpId{90}, {50, 3'000}}, {});
  summary.end = {101, 5'010};
  HeldLinks held;
  const Chain chain = chain_of(WalkEnd::folded, summary, held, {});
  ASSERT_EQ(chain.links.size(), 4);
  EXPECT_EQ(chain.links[2].delayed_by, DelayedBy::folded);
  EXPECT_EQ(chain.links[3].op_id, OpId{90});
  EXPECT_TRUE(chain.links[3].unusual);
  EXPECT_EQ(chain.fold, (Fold{89, 3'500}));
}

}  // namespace
}  // namespace lastin
