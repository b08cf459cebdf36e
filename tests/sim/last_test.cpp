// With instant links, gaps of half a microsecond are told apart and exact ties are exact.
#include "scenario.h"

namespace lastin::oracle {
namespace {

constexpr std::uint64_t kSteps = 120;
constexpr std::uint64_t kSettlingSteps = 20;

class Last : public Scenario {
 protected:
  static Json skewed(std::uint32_t nodes, double step_us) {
    return {{"nodes", nodes},
            {"steps", kSteps},
            {"seed", GetParam()},
            {"clocks", {{"offset_us", 50}, {"drift_ppm", 20}}},
            {"barriers", {{"step", "all"}}},
            {"ops",
             {{{"name", "work"},
               {"us", step_us / 2},
               {"jitter_us", step_us / 4},
               {"after", {{{"barrier", "step"}, {"lag", 1}}}},
               {"arrive", "step"}}}}};
  }

  static void place(Json& workload, std::uint32_t node, std::uint64_t step, double end_us) {
    workload["delays"].push_back(
        {{"op", "work"}, {"node", node}, {"step", step}, {"end_us", end_us}});
  }

  std::vector<std::uint32_t> draw_nodes(std::uint32_t count, std::uint32_t nodes) {
    std::vector<std::uint32_t> drawn;
    while (drawn.size() < count) {
      const auto node = static_cast<std::uint32_t>(random_.up_to(nodes - 1));
      if (std::ranges::count(drawn, node) == 0) drawn.push_back(node);
    }
    return drawn;
  }

 private:
  sim::Random random_{GetParam()};
};

TEST_P(Last, HalfAMicrosecondIsClear) {
  for (const auto& [nodes, step_us] : {std::pair{2U, 25'000.0}, {100U, 250.0}, {300U, 25'000.0}}) {
    Json workload = skewed(nodes, step_us);
    std::vector<std::uint32_t> later;
    for (std::uint64_t step = 0; step < kSteps; ++step) {
      const std::vector<std::uint32_t> pair = draw_nodes(2, nodes);
      place(workload, pair[0], step, static_cast<double>(step + 1) * step_us);
      place(workload, pair[1], step, static_cast<double>(step + 1) * step_us - 0.5);
      later.push_back(pair[0]);
    }
    Trial trial(workload, {.link_ns = 0});
    expect_sound(trial);
    for (std::uint64_t step = kSettlingSteps; step < kSteps; ++step) {
      const Record& record = trial.records().at(step);
      ASSERT_EQ(record.verdict(), Verdict::clear) << describe(record);
      ASSERT_EQ(raw(record.ready_last), later[step]);
      ASSERT_NEAR(record.margin_ns.value(), 500, 100) << describe(record);
    }
  }
}

TEST_P(Last, OnOneClockSlowLinksBlurNothingWithinAHost) {
  constexpr std::uint32_t kNodes = 40;
  Json workload = skewed(kNodes, 25'000);
  workload.erase("clocks");
  workload["simulation"]["links"] = {{"uneven_us", 20}, {"jitter_us", 5}, {"loss_percent", 1}};
  std::vector<std::vector<std::uint32_t>> pairs;
  for (std::uint64_t step = 0; step < kSteps; ++step) {
    const std::vector<std::uint32_t>& pair = pairs.emplace_back(draw_nodes(2, kNodes));
    place(workload, pair[0], step, static_cast<double>(step + 1) * 2e6);
    place(workload, pair[1], step, static_cast<double>(step + 1) * 2e6 - 0.5);
  }
  for (const auto& [transport, nodes_per_host] : {std::pair{Transport::automatic, kNodes},
                                                  {Transport::automatic, 1},
                                                  {Transport::udp, kNodes}}) {
    workload["simulation"]["nodes_per_host"] = nodes_per_host;
    Trial trial(workload, {.link_ns = 20 * kMicro, .settings = {.transport = transport}});
    expect_sound(trial);
    const bool direct = transport == Transport::automatic && nodes_per_host == kNodes;
    for (std::uint64_t step = 0; step < kSteps; ++step) {
      const Record& record = trial.records().at(step);
      ASSERT_EQ(record.ties.empty(), direct) << describe(record);
      if (!direct) continue;
      ASSERT_EQ(raw(record.ready_last), pairs[step][0]);
      ASSERT_EQ(record.margin_ns, 500) << describe(record);
    }
  }
}

TEST_P(Last, ExactTiesAreExactlyThatSet) {
  constexpr std::uint32_t kNodes = 200;
  for (const std::uint32_t tied : {2U, 20U, kNodes}) {
    Json workload = skewed(kNodes, 25'000);
    std::vector<NodeSet> sets(kSteps);
    for (std::uint64_t step = 0; step < kSteps; ++step) {
      const auto end_us = static_cast<double>(step + 1) * 25'000;
      const std::vector<std::uint32_t> nodes = draw_nodes(std::min(tied + 1, kNodes), kNodes);
      for (std::uint32_t index = 0; index < tied; ++index) {
        place(workload, nodes[index], step, end_us);
        sets[step].add(NodeId{nodes[index]});
      }
      if (tied < kNodes) place(workload, nodes.back(), step, end_us - 0.5);
    }
    Trial trial(workload, {.link_ns = 0});
    expect_sound(trial);
    for (std::uint64_t step = kSettlingSteps; step < kSteps; ++step) {
      const Record& record = trial.records().at(step);
      NodeSet reported = record.ties;
      reported.add(record.ready_last);
      ASSERT_EQ(reported.to_string(), sets[step].to_string()) << describe(record);
      ASSERT_EQ(record.verdict(), Verdict::tie);
      ASSERT_EQ(record.margin_ns.has_value(), tied < kNodes);
    }
  }
}

TEST_P(Last, MessagesStaySmallWhenAllNodesTie) {
  Json workload = skewed(1'024, 25'000);
  workload["steps"] = 4;
  workload["ops"][0]["jitter_us"] = 0;
  Trial trial(workload, {.link_ns = 0});
  expect_sound(trial);
  EXPECT_EQ(trial.records().at(3).ties.size(), 1'023U);
  ASSERT_FALSE(trial.wiretap().reports(0, "step", 3).empty());
  for (std::uint32_t node = 0; node < 1'024; ++node) {
    for (const Report& report : trial.wiretap().reports(node, "step", 3)) {
      ASSERT_LE(report.bytes, 150U);
    }
    ASSERT_LE(trial.simulation().machine(NodeId{node})->traffic().largest_bytes, 1'400U);
  }
}

// With slow links most of each subtree ties, but only a tie for last place needs their names.
TEST_P(Last, TiesBehindAClearWinnerAreNotSentUp) {
  Json workload = skewed(256, 25'000);
  workload["steps"] = 10;
  workload["ops"][0]["jitter_us"] = 50;
  for (const bool winner : {false, true}) {
    if (winner) workload["delays"] = {delay("work", 200, {0, 9}, 3'000)};
    Trial trial(workload, {.link_ns = 20 * kMicro});
    expect_sound(trial);
    EXPECT_EQ(trial.wiretap().bytes(0).contains(MessageType::tie_overflow), !winner);
  }
}

TEST_P(Last, ASlowerMessageFromAnEarlierNodeIsTransit) {
  Json workload = skewed(9, 25'000);
  place(workload, 3, 100, 2.6e6);
  place(workload, 7, 100, 2.6e6 - 40);
  workload["simulation"]["faults"] = {
      {{"kind", "slow"}, {"node", 7}, {"at_us", 2.6e6 - 50}, {"us", 20}, {"extra_us", 100}}};
  Trial trial(workload);
  expect_sound(trial);
  const Record& record = trial.records().at(100);
  EXPECT_EQ(record.verdict(), Verdict::transit) << describe(record);
  EXPECT_EQ(record.ready_last, NodeId{3});
  EXPECT_EQ(record.waited_on.value().node, NodeId{7});
}

INSTANTIATE_TEST_SUITE_P(Seeds, Last, seeds(2));

}  // namespace
}  // namespace lastin::oracle
