#include "chain/cause.h"

#include "support/property.h"

namespace lastin {
namespace {

Link op_link(std::uint32_t node, Nanos duration_ns, Nanos typical_ns, bool unusual) {
  return {NodeId{node}, Label("op" + std::to_string(node)), OpId{1}, duration_ns, typical_ns,
          unusual};
}

Stalls relay_stall(std::uint32_t node, Nanos duration_ns) {
  Stalls stalls;
  stalls.add(Stall{CauseKind::relay, NodeId{node}, NodeId{node}, duration_ns, 0});
  return stalls;
}

RC_GTEST_PROP(Cause, IsTheMostExcessOnAnyChainAndThatChainComesFirst, ()) {
  Record record;
  record.chains.resize(between<std::size_t>(1, kMaxChains));
  std::optional<Nanos> most_ns;
  std::uint32_t node = 0;
  for (Chain& chain : record.chains) {
    for (auto left = between(1, 5); left > 0; --left) {
      const Nanos typical_ns = between(0, 100'000);
      const Nanos excess = between(1, 1'000);
      Link& link =
          chain.links.emplace_back(op_link(++node, typical_ns + excess, typical_ns, one_in(6)));
      if (link.unusual) most_ns = std::max(most_ns, {excess});
      if (!one_in(10)) continue;
      link.stalls.push_back({CauseKind::message, link.node, NodeId{}, between(1, 1'000), 0});
      most_ns = std::max(most_ns, {link.stalls[0].duration_ns});
    }
  }
  const std::vector<Chain> before = record.chains;
  choose_cause(record, 0, {});

  RC_ASSERT(std::ranges::is_permutation(record.chains, before));
  RC_ASSERT(record.cause.has_value() == most_ns.has_value());
  if (!most_ns) return RC_ASSERT(record.chains == before);
  RC_ASSERT(record.cause->excess_ns() == *most_ns);
  const Link& link = record.chains.front().links.at(record.cause->link.value());
  RC_ASSERT(link.node == record.cause->node && link.op == record.cause->op);
}

// Node 1 was ready last, after a slow op. The tree waited on node 2.
Record transit_record() {
  Record record{.waited_on = WaitedOn{NodeId{2}}, .ready_last = NodeId{1}};
  record.chains = {{{op_link(1, 9 * kMilli, kMilli, true)}}, {{op_link(2, kMilli, kMilli, false)}}};
  return record;
}

TEST(Cause, ALongStallInTheTreeOutranksAnOpThatTheBarrierDidNotWaitFor) {
  Record record = transit_record();
  choose_cause(record, 1, relay_stall(5, 3 * kMilli));
  ASSERT_TRUE(record.cause);
  EXPECT_EQ(record.cause->kind, CauseKind::relay);
  EXPECT_EQ(record.cause->node, NodeId{5});
  EXPECT_EQ(record.cause->link, std::nullopt);
  EXPECT_EQ(record.chains.front().links.front().node, NodeId{2});
}

TEST(Cause, AShortStallInTheTreeDoesNot) {
  Record record = transit_record();
  choose_cause(record, 1, relay_stall(5, 300 * kMicro));
  ASSERT_TRUE(record.cause);
  EXPECT_EQ(record.cause->node, NodeId{1});
}

}  // namespace
}  // namespace lastin
