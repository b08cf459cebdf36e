// Any split of a run's hosts into two sides: no node is accused, and only broken links are named.
#include "scenario.h"

namespace lastin::oracle {
namespace {

class Splits : public Scenario {
 protected:
  static constexpr std::uint32_t kHosts = 8;
  static constexpr Nanos kCutAtNs = 1'300 * kMilli;

  static bool on_roots_side(NodeId node) {
    return (pick(1, (1U << (kHosts - 1)) - 1) << 1 >> raw(node) / 2 & 1) == 0;
  }

  static Json split_for(double length_us) {
    Json workload = calm(R"({"nodes": 16, "steps": 400, "barriers": {"step": "all"}, "ops": [
      {"name": "work", "us": 5000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}],
       "arrive": "step"}]})");
    workload["simulation"]["nodes_per_host"] = 2;
    for (std::uint32_t near = 0; near < 2 * kHosts; ++near) {
      for (std::uint32_t far = 0; far < 2 * kHosts; ++far) {
        if (!on_roots_side(NodeId{near}) || on_roots_side(NodeId{far})) continue;
        workload["simulation"]["faults"].push_back({{"kind", "cut"},
                                                    {"node", near},
                                                    {"peer", far},
                                                    {"at_us", kCutAtNs / kMicro + pick(0, 5'000)},
                                                    {"us", length_us}});
      }
    }
    return workload;
  }

  static void expect_only_broken_links(const Silence& silence) {
    EXPECT_EQ(silence.stopped().to_string(), "");
    EXPECT_FALSE(silence.empty());
    for (const auto& [observer, nodes] : silence.unreachable) {
      for (const NodeId node : nodes.nodes()) {
        EXPECT_NE(on_roots_side(observer), on_roots_side(node))
            << raw(observer) << " " << raw(node);
      }
    }
  }
};

TEST_P(Splits, OneThatPassesIsReportedMeanwhileAndIsASlowMessageAfter) {
  Trial trial(split_for(10e6), {.settings = {.fan_in = 2}});
  trial.run_until({kCutAtNs + 1'500 * kMilli});
  expect_only_broken_links(trial.ledger().silence);

  trial.run_until({kCutAtNs + 9 * kSecond});
  expect_only_broken_links(trial.ledger().silence);
  NodeSet tried;
  for (const auto& [observer, nodes] : trial.ledger().silence.unreachable) tried.add(nodes);
  for (std::uint32_t host = 0; host < kHosts; ++host) {
    EXPECT_EQ(tried.contains(NodeId{2 * host}), !on_roots_side(NodeId{2 * host})) << host;
  }

  expect_sound(trial);
  EXPECT_TRUE(trial.ledger().silence.empty());
  const Record& slowest = *std::ranges::max_element(trial.records(), {}, &Record::duration_ns);
  const Cause& cause = slowest.cause.value();
  EXPECT_EQ(cause.kind, CauseKind::message);
  EXPECT_FALSE(cause.charged_to_node());
  EXPECT_NE(on_roots_side(cause.node), on_roots_side(cause.peer));
}

TEST_P(Splits, OneThatPassesAtTheVeryEndCostsOnlyTime) {
  Json workload = calm(R"({"nodes": 2, "steps": 2, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 100, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
  workload["simulation"]["nodes_per_host"] = 1;
  // A cut that is too early is waited out, and one that is too late changes nothing.
  Nanos early_us = 0;
  Nanos late_us = 1'000'000;
  while (late_us - early_us > 1) {
    const Nanos at_us = (early_us + late_us) / 2;
    workload["simulation"]["faults"] = {
        {{"kind", "cut"}, {"node", 1}, {"at_us", at_us}, {"us", 2e6}}};
    Trial trial(workload, {.settings = {.node_timeout_ns = 5 * kSecond}});
    expect_sound(trial);
    const Nanos ended_ns = trial.simulation().now().ns;
    if (ended_ns >= 5 * kSecond) return;
    (ended_ns >= 2 * kSecond ? early_us : late_us) = at_us;
  }
  FAIL() << "no cut swallowed the word to stop, around " << late_us << " us";
}

TEST_P(Splits, OneThatLastsFailsEveryNodeAndAccusesNone) {
  Trial trial(split_for(100e6), {.settings = {.node_timeout_ns = 5 * kSecond, .fan_in = 2}});
  EXPECT_THAT(trial.finish().complaints, testing::IsEmpty());
  EXPECT_LT(trial.simulation().now().ns, 9 * kSecond);
  const auto names_links = testing::StartsWith("contact was lost for 5 s: host sim");
  for (std::uint32_t node = 0; node < 2 * kHosts; ++node) {
    const Failure& failure = trial.simulation().machine(NodeId{node})->failure().value();
    EXPECT_EQ(failure.nodes.to_string(), "") << failure.sentence();
    EXPECT_THAT(failure.sentence(), names_links);
  }
  EXPECT_THAT(trial.ledger().log("step").closed.value(), names_links);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Splits, seeds(12));

}  // namespace
}  // namespace lastin::oracle
