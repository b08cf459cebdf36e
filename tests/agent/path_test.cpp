#include "agent/walk/path.h"

#include <map>

#include "support/property.h"

namespace lastin::agent {
namespace {

// From one agent to another.
struct Stream {
  Path pass(Path path) {
    ByteWriter out;
    std::move(path).encode(out, sent);
    bytes = out.size();
    ByteReader in(out.view());
    return Path::decode(in, heard);
  }

  LabelPool pool;
  SentLabels sent;
  HeardLabels heard{pool};
  std::size_t bytes = 0;  // Of the last path.
};

RC_GTEST_PROP(Path, KeepsAllTimeAndLeadsToEachCauseHoweverItIsFoldedOrSent, ()) {
  const auto most_links = between<std::uint32_t>(1, 12);
  const auto count = between<std::uint32_t>(1, 40);
  Path path(most_links);
  Stream stream;
  Nanos total_ns = 0;
  std::map<NodeId, Nanos> excess_ns;
  for (std::uint32_t i = 0; i < count; ++i) {
    const Link link{NodeId{between<std::uint32_t>(0, 5)}, Label("op"), OpId{i + 1},
                    between(kMicro, kMilli)};
    const Nanos wait_ns = up_to(kMilli);
    path.add(link);
    path.add_wait(wait_ns);
    total_ns += link.duration_ns + wait_ns;
    if (one_in(3)) {
      path.charge({.node = link.node,
                   .peer = link.node,
                   .op = link.op,
                   .duration_ns = link.duration_ns,
                   .op_id = link.op_id});
      excess_ns[link.node] += link.duration_ns;
    }
    if (one_in(20)) path.add_gap(kMilli), total_ns += kMilli;
    if (one_in(3)) path = stream.pass(std::move(path));
  }
  const bool whole = count <= most_links && path.gaps_ns() == 0;
  const auto [chain, causes, shares] = std::move(path).finish();

  RC_ASSERT(chain.fold.has_value() != whole);
  const Fold fold = chain.fold.value_or(Fold{});
  RC_ASSERT(chain.links.size() + fold.links == count);
  for (const Link& link : chain.links) total_ns -= link.duration_ns + link.wait_ns;
  RC_ASSERT(total_ns == fold.total_ns);
  RC_ASSERT(causes.empty() == excess_ns.empty());
  for (const auto& [node, sum_ns] : excess_ns) RC_ASSERT(sum_ns <= causes.front().excess_ns());
  for (const Cause& cause : causes) {
    RC_ASSERT(cause.excess_ns() == excess_ns[cause.node]);
    RC_ASSERT(raw(chain.links.at(cause.link.value()).op_id) == raw(cause.op_id));
  }
}

TEST(AgentPath, KeepsAllOfALinkBetweenHosts) {
  const Activity activity{ThreadState::blocked, {Label("write", "io.c:3")}, 2 * kMilli};
  Path path(8);
  path.add({.node = NodeId{3}, .op = Label("output"), .duration_ns = 9 * kMilli});
  path.describe(activity);
  path.add({NodeId{4}, Label("sweep"), OpId{2}, kMilli});
  const Link link = Stream().pass(std::move(path)).finish().chain.links.at(0);
  ASSERT_NE(link.activity, nullptr);
  EXPECT_EQ(link.activity->state, activity.state);
  EXPECT_EQ(link.activity->stack, activity.stack);
  EXPECT_EQ(link.activity->peers_ns, activity.peers_ns);
}

TEST(AgentPath, SpellsALabelOutOnceInAStreamThoughThatBeginsAnew) {
  Stream stream;
  for (std::size_t i = 0; i < 3 * kMostNumberedLabels; ++i) {
    const Label op(std::string(100, 'x') + std::to_string(i));
    std::size_t bytes = 0;
    for (int turn = 0; turn < 3; ++turn) {
      Path path(8);
      path.add({NodeId{0}, op, OpId{1}, kMilli});
      ASSERT_EQ(stream.pass(std::move(path)).latest().op, op);
      bytes = stream.bytes;
    }
    ASSERT_LT(bytes, 50U);
  }
}

TEST(AgentPath, StaysSmallAndKeepsItsTimeOverThousandsOfHosts) {
  constexpr std::uint32_t kHops = 3'000;
  Stream stream;
  Path path(8);
  for (std::uint32_t hop = 0; hop < kHops; ++hop) {
    const Label op("op" + std::to_string(hop % 5));
    path.add({NodeId{hop}, op, OpId{1}, kMilli});
    path.spend(PathKind::op, NodeId{hop}, op, kMilli);
    path = stream.pass(std::move(path));
    ASSERT_LT(stream.bytes, 3'000U);
  }
  EXPECT_EQ(std::move(path).finish().shares.path_ns(), static_cast<double>(kHops * kMilli));
}

TEST(AgentPath, AnEarlierDelayTakesItsTimeFromTheSmallestShares) {
  Path path(8);
  const Label op("op");
  const auto add = [&](std::uint32_t rank, Nanos time_ns) {
    path.add({NodeId{rank}, op, OpId{1}, time_ns});
    path.spend(PathKind::op, NodeId{rank}, op, time_ns);
  };
  add(0, 3 * kMilli);
  add(1, 20 * kMilli);
  path.end_generation_in(0);
  add(2, 9 * kMilli);
  path.charge({.node = NodeId{2}, .peer = NodeId{2}, .op = op, .duration_ns = 2 * kMilli});
  PathShares shares = std::move(path).finish().shares;
  EXPECT_EQ(shares.at(PathKind::op, NodeId{0}, op).path_ns, 1e6);
  EXPECT_EQ(shares.at(PathKind::op, NodeId{1}, op).path_ns, 20e6);
}

TEST(Path, ListsAFoldedRunOnceThoughItHoldsTwoCauses) {
  Path path(1);
  path.add({NodeId{0}, Label("first"), OpId{1}, kMilli});
  path.add({NodeId{1}, Label("slow"), OpId{2}, 4 * kMilli});
  for (const CauseKind kind : {CauseKind::op, CauseKind::profiler}) {
    path.charge({.kind = kind, .node = NodeId{1}, .op = Label("slow"), .duration_ns = kMilli});
  }
  const Path::Found found = std::move(path).finish();
  ASSERT_EQ(found.chain.links.size(), 2U);
  EXPECT_EQ(found.chain.links[1].stalls.size(), 1U);
  ASSERT_EQ(found.causes.size(), 2U);
  for (const Cause& cause : found.causes) EXPECT_EQ(cause.link, 1U);
}

TEST(AgentPath, AFoldedRunHasTheStallsThatCameAfterItsCause) {
  Path path(1);
  path.add({NodeId{0}, Label("first"), OpId{1}, kMilli});
  path.add({NodeId{1}, Label("slow"), OpId{2}, 4 * kMilli});
  path.charge({.kind = CauseKind::profiler, .node = NodeId{1}, .duration_ns = 3 * kMilli});
  path.charge({.kind = CauseKind::relay, .node = NodeId{1}, .duration_ns = 200 * kMicro});
  const Path::Found found = std::move(path).finish();
  ASSERT_EQ(found.causes.size(), 1U);
  EXPECT_EQ(found.chain.links.back().stalls.size(), 2U);
}

TEST(AgentPath, ABriefRunStaysItsOpsCauseBesideOneOfTheOtherScope) {
  Path path(32);
  for (const auto& [scope, excess_ns] :
       {std::pair(CauseScope::all, 190 * kMicro), std::pair(CauseScope::node, 40 * kMicro)}) {
    const Link run{NodeId{1}, Label("sweep"), OpId{1}, 400 * kMicro + excess_ns};
    path.add(run);
    path.charge({.node = run.node,
                 .peer = run.node,
                 .op = run.op,
                 .duration_ns = run.duration_ns,
                 .typical_ns = 400 * kMicro,
                 .scope = scope});
  }
  const std::vector<Cause> causes = std::move(path).finish().causes;
  ASSERT_EQ(causes.size(), 2U);
  EXPECT_EQ(causes[1].kind, CauseKind::op);
}

}  // namespace
}  // namespace lastin::agent
