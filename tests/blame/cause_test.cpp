#include "blame/cause.h"

#include "blame/cause_parts.h"
#include "support/property.h"

namespace lastin {
namespace {

Link op_link(std::uint32_t node, Nanos duration_ns, Nanos typical_ns, bool unusual) {
  return {NodeId{node}, Label("op" + std::to_string(node)), OpId{1}, duration_ns, typical_ns,
          unusual};
}

void choose(Record& record, std::size_t waited_chain, const Stalls& way_up) {
  EXPECT_TRUE(choose_cause(record, std::array<ChainTail, kMaxChains>{}, waited_chain, way_up));
}

Stalls relay_stall(std::uint32_t node, Nanos duration_ns) {
  Stalls stalls;
  stalls.add(Stall{CauseKind::relay, NodeId{node}, NodeId{node}, duration_ns, 0});
  return stalls;
}

Link stalled_link(const char* op, Nanos duration_ms, Nanos wait_ms, Nanos stall_ms) {
  const Stalls stalls = relay_stall(1, stall_ms * kMilli);
  return {.node = NodeId{1},
          .op = Label(op),
          .duration_ns = duration_ms * kMilli,
          .wait_ns = wait_ms * kMilli,
          .stalls = {stalls.all().begin(), stalls.all().end()}};
}

// Gives the excess of each cause that is left, for each of these generations.
std::vector<std::vector<Nanos>> charged_ms(const std::vector<std::pair<Nanos, Chain>>& paths) {
  RepeatedPauses pauses;
  std::vector<std::vector<Nanos>> charged;
  Nanos now_ns = 0;
  for (const auto& [duration_ms, chain] : paths) {
    Record record{.generation = Generation{charged.size()},
                  .triggered_ns = now_ns += duration_ms * kMilli,
                  .duration_ns = duration_ms * kMilli,
                  .chains = {chain}};
    choose(record, 0, {});
    pauses.remove_from(record);
    charged.emplace_back();
    record.each_cause(
        [&](const Cause& one) { charged.back().push_back(one.excess_ns() / kMilli); });
  }
  return charged;
}

using Charges = std::vector<std::vector<Nanos>>;

TEST(RepeatedPauses, OnlyWhatIsNewIsLeftOfASum) {
  EXPECT_EQ(
      charged_ms({{250, {{stalled_link("work", 10, 240, 240)}}},
                  {50, {{stalled_link("work", 10, 40, 40), stalled_link("", 10, 240, 240)}}}}),
      (Charges{{240}, {40}}));
}

TEST(RepeatedPauses, TwoPartsOfARunLoseNoMoreThanAnotherNodeWasCharged) {
  const auto ending_in_work = [](std::uint32_t node, Nanos duration_ms, Nanos triggered_ms) {
    Link link = op_link(node, duration_ms * kMilli, kMilli, true);
    link.op = Label("work");
    Record record{.triggered_ns = triggered_ms * kMilli, .chains = {{{link}}}};
    choose(record, 0, {});
    return record;
  };
  RepeatedPauses pauses;
  Record earlier = ending_in_work(0, 5, 8);
  pauses.remove_from(earlier);
  ASSERT_EQ(earlier.cause->excess_ns(), 4 * kMilli);

  Record later = ending_in_work(1, 11, 11);
  CommonExcess common;
  const std::vector<Cause> parts =
      divide_cause(*later.cause, std::array{JudgedRun{0, 5 * kMilli}}, later, common);
  replace_causes(later, std::array{CauseSum{parts.at(0)}, CauseSum{parts.at(1)}});
  pauses.remove_from(later, common);
  Nanos left_ns = 0;
  later.each_cause([&](const Cause& one) { left_ns += one.excess_ns(); });
  EXPECT_EQ(left_ns, 6 * kMilli);
}

TEST(RepeatedPauses, ARepeatIsFoundBehindAnotherCauseAndGenerationsLater) {
  const Link other = op_link(2, 410 * kMilli, 10 * kMilli, true);
  const Link usual = op_link(2, 10 * kMilli, 10 * kMilli, false);
  EXPECT_EQ(charged_ms({{250, {{stalled_link("work", 10, 240, 240)}}},
                        {10, {{usual}}},
                        {410, {{other, stalled_link("", 20, 240, 240)}}}}),
            (Charges{{240}, {}, {400}}));
}

TEST(RepeatedPauses, AnEarlierDelayThatNobodyWasChargedWithStays) {
  const Link other = op_link(2, 250 * kMilli, 10 * kMilli, true);
  EXPECT_EQ(charged_ms({{250, {{other}}}, {10, {{stalled_link("work", 10, 240, 240)}}}}),
            (Charges{{240}, {240}}));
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
  choose(record, 0, {});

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
  choose(record, 1, relay_stall(5, 3 * kMilli));
  ASSERT_TRUE(record.cause);
  EXPECT_EQ(record.cause->kind, CauseKind::relay);
  EXPECT_EQ(record.cause->node, NodeId{5});
  EXPECT_EQ(record.cause->link, std::nullopt);
  EXPECT_EQ(record.chains.front().links.front().node, NodeId{2});
}

TEST(Cause, AShortStallInTheTreeDoesNot) {
  Record record = transit_record();
  choose(record, 1, relay_stall(5, 300 * kMicro));
  ASSERT_TRUE(record.cause);
  EXPECT_EQ(record.cause->node, NodeId{1});
}

TEST(Cause, IsNotKnownIfAFoldHasLostMoreThanIsLeft) {
  for (const Nanos lost_ns : {7 * kMilli, 9 * kMilli}) {
    Record record = transit_record();
    const std::array<ChainTail, 2> tails{ChainTail{.lost_ns = lost_ns}};
    EXPECT_EQ(choose_cause(record, tails, 1, {}), lost_ns < 8 * kMilli);
  }
}

}  // namespace
}  // namespace lastin
