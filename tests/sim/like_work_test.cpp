// A late node is held against those that did the same work, wherever they are and however the work
// is cut up.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>

#include "scenario.h"

namespace lastin::oracle {
namespace {

// Of one record's causes that are ops.
struct OpCharges {
  explicit OpCharges(const Record& record) {
    record.each_cause([&](const Cause& cause) {
      if (cause.kind != CauseKind::op) return;
      (cause.charged_to_node() ? own_ns[raw(cause.node)] : common_ns) += cause.excess_ns();
    });
  }

  [[nodiscard]] Nanos on_ns(auto is_counted) const {
    Nanos sum_ns = 0;
    for (const auto& [node, time_ns] : own_ns) sum_ns += is_counted(node) ? time_ns : 0;
    return sum_ns;
  }

  std::map<std::uint32_t, Nanos> own_ns;
  Nanos common_ns = 0;
};

// A step is 20 ms of work in equal tiles. In one, all nodes lose some time, and a few lose more.
struct TiledProgram {
  static constexpr std::uint64_t kLateStep = 30;

  explicit TiledProgram(sim::Random random) : nodes(4 + random.up_to(44)) {
    const bool has_own = random.chance(70);
    own_us = has_own ? 15'000 + random.up_to(150'000) : 0;
    common_us = !has_own || random.chance(40) ? 5'000 + random.up_to(35'000) : 0;
    const auto stride = static_cast<std::uint32_t>(2 + random.up_to(6));
    const auto block = static_cast<std::uint32_t>(1 + random.up_to(nodes / 2 - 1));
    const bool strided = random.chance(50);
    for (std::uint32_t node = 0; has_own && node < nodes; ++node) {
      if (strided ? node % stride == 1 : node < block) slow.insert(node);
    }
  }

  void renumber(sim::Random random) {
    std::vector<std::uint32_t> numbers(nodes);
    std::iota(numbers.begin(), numbers.end(), 0U);
    for (std::uint32_t i = 1; i < nodes; ++i) std::swap(numbers[i], numbers[random.up_to(i)]);
    for (const std::uint32_t node : std::exchange(slow, {})) slow.insert(numbers[node]);
  }

  void write(Json& workload, std::uint64_t tiles) const {
    const auto part = [&](Nanos us) {
      return static_cast<double>(us) / static_cast<double>(tiles);
    };
    workload["nodes"] = nodes;
    workload["steps"] = (kLateStep + 1) * tiles + 1;
    workload["ops"][0]["us"] = part(20'000);
    workload["ops"][0]["jitter_us"] = part(100);
    workload["ops"][1]["every"] = tiles;
    const Json late = {(kLateStep - 1) * tiles + 1, kLateStep * tiles};
    for (std::uint32_t node = 0; node < nodes; ++node) {
      const Nanos us = common_us + (slow.contains(node) ? own_us : 0);
      if (us > 0) workload["delays"].push_back(delay("tile", node, late, part(us)));
    }
  }

  std::uint32_t nodes;
  Nanos own_us = 0;
  Nanos common_us = 0;
  std::set<std::uint32_t> slow;
};

class GeneratedPeers : public Scenario {};

TEST_P(GeneratedPeers, GiveOneVerdictHoweverTheNodesAreNumberedAndTheWorkIsCut) {
  const sim::Random random(GetParam());
  TiledProgram program(random.fork("program"));
  for (const std::uint64_t tiles : {1, 10, 100}) {
    SCOPED_TRACE(fmt::format("{} tiles on {} nodes; all lose {} us, and {} {} more", tiles,
                             program.nodes, program.common_us, program.slow, program.own_us));
    Json workload = calm(R"({"nodes": 4, "barriers": {"step": "all"}, "ops": [
      {"name": "tile", "after": [{"op": "tile", "lag": 1}, {"barrier": "step", "lag": 1}]},
      {"name": "end", "us": 1, "after": [{"op": "tile"}], "arrive": "step"}]})");
    program.write(workload, tiles);
    Trial trial(workload);
    expect_sound(trial);
    const OpCharges charged(trial.records().at(TiledProgram::kLateStep));
    const auto is_slow = [&](std::uint32_t node) { return program.slow.contains(node); };
    EXPECT_EQ(charged.on_ns(std::not_fn(is_slow)), 0);
    EXPECT_NEAR(charged.on_ns(is_slow), program.own_us * kMicro, kMilli);
    EXPECT_NEAR(charged.common_ns, program.common_us * kMicro, kMilli);
    program.renumber(random.fork(std::to_string(tiles)));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedPeers, seeds(12));

class LikeWork : public Scenario {};

std::vector<CauseScope> scopes_of_long_waits(const Record& record) {
  std::vector<CauseScope> scopes;
  record.each_cause([&](const Cause& cause) {
    if (cause.kind != CauseKind::op && cause.excess_ns() > 20 * kMilli)
      scopes.push_back(cause.scope);
  });
  return scopes;
}

TEST_P(LikeWork, OfPeersThatAreStillInItCounts) {
  for (const int workers : {1, 2}) {
    Json workload = calm(R"({"nodes": 8, "steps": 40, "groups": {"ocean": [0, 3], "air": [4, 7]},
      "barriers": {"step": "ocean", "air": "air"}, "ops": [
      {"name": "read", "on": "air", "us": 10000, "after": [{"barrier": "air", "lag": 1}], "arrive": "air"},
      {"name": "advect", "on": "ocean", "us": 5000, "arrive": "step",
       "after": [{"barrier": "step", "lag": 1}, {"op": "read", "node": 4}]}]})");
    workload["workers"] = workers;
    for (std::uint32_t node = 4; node < 8; ++node)
      workload["delays"].push_back(delay("read", node, 30, node == 4 ? 500'000 : 900'000));
    Trial trial(workload);
    expect_sound(trial);
    EXPECT_NEAR(OpCharges(trial.records().at(30)).common_ns, 500 * kMilli, kMilli) << workers;
  }
}

TEST_P(LikeWork, OfNodesOutsideTheBarrierCounts) {
  Json workload = calm(R"({"nodes": 16, "steps": 60, "groups": {"member": [8, 11]},
    "barriers": {"step": "member"}, "ops": [
    {"name": "advect", "us": 10000, "after": [{"op": "advect", "lag": 1}, {"op": "turn", "lag": 1}]},
    {"name": "end", "on": "member", "us": 1, "after": [{"op": "advect"}], "arrive": "step"},
    {"name": "turn", "us": 1, "after": [{"op": "advect"}]}]})");
  for (std::uint32_t node = 8; node < 12; ++node)
    workload["delays"].push_back(delay("advect", node, 30, 200'000));
  Trial trial(workload);
  expect_sound(trial);
  const OpCharges charged(trial.records().at(30));
  EXPECT_NEAR(charged.on_ns([](std::uint32_t node) { return node / 4 == 2; }), 200 * kMilli,
              kMilli);
}

TEST_P(LikeWork, ThatABlockOfUpToHalfOfTheNodesDoesNowAndThenIsACause) {
  for (const std::uint32_t writers : {16, 20, 21}) {
    Json workload = calm(R"({"nodes": 40, "steps": 101, "barriers": {"step": "all"}, "ops": [
      {"name": "radiation", "on": "air", "every": 20, "us": 60000, "jitter_us": 2000,
       "after": [{"barrier": "step", "lag": 1}]},
      {"name": "advect", "us": 10000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
    workload["groups"]["air"] = {0, writers - 1};
    Trial trial(workload);
    expect_sound(trial);
    for (const std::uint64_t step : {40, 60, 80, 100}) {
      EXPECT_NEAR(OpCharges(trial.records().at(step)).common_ns, writers <= 20 ? 61e6 : 0, 2e6)
          << writers;
    }
  }
}

TEST_P(LikeWork, OnOnePausedHostIsThatHostsLoss) {
  for (const std::uint32_t first : {0, 2}) {
    Json workload = calm(R"({"nodes": 4, "steps": 40, "groups": {"ocean": [0, 1], "air": [2, 3]},
      "barriers": {"step": "all"}, "ops": [
      {"name": "advect", "on": "ocean", "us": 50000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"},
      {"name": "dynamics", "on": "air", "us": 50000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
    workload["simulation"]["nodes_per_host"] = 2;
    for (const std::uint32_t node : {first, first + 1}) {
      workload["simulation"]["faults"].push_back(
          {{"kind", "pause"}, {"node", node}, {"at_us", 1.525e6}, {"us", 2e6}});
    }
    Trial trial(workload);
    expect_sound(trial);
    const OpCharges charged(*std::ranges::max_element(trial.records(), {}, &Record::duration_ns));
    EXPECT_NEAR(charged.on_ns([&](std::uint32_t node) { return node / 2 == first / 2; }),
                2 * kSecond, 60 * kMilli);
  }
}

TEST_P(LikeWork, IsAwaitedThoughTheRootStoodStillAsItAsked) {
  Json workload = calm(R"({"nodes": 6, "steps": 230, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 5000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
  workload["simulation"]["nodes_per_host"] = 2;
  workload["delays"] = {{{"op", "work"}, {"node", 2}, {"step", kSettled}, {"end_us", 2e6}}};
  for (int after_us = 5'000; after_us < 250'000; after_us += 20'000) {
    workload["simulation"]["faults"] = {
        {{"kind", "pause"}, {"node", 0}, {"at_us", 2e6 + after_us}, {"us", 2e6}}};
    // The peers stop before they are asked, and go on just after the root.
    for (const int node : {1, 3, 4, 5}) {
      workload["simulation"]["faults"].push_back(
          {{"kind", "pause"}, {"node", node}, {"at_us", 2e6 + 500}, {"us", 2e6 + after_us}});
    }
    Trial trial(workload);
    EXPECT_EQ(trial.finish().unwalked, 0);
    const OpCharges charged(trial.records().at(kSettled));
    EXPECT_GT(charged.on_ns([](std::uint32_t node) { return node == 2; }), 500 * kMilli)
        << after_us;
  }
}

TEST_P(LikeWork, OfSendingIsNoSendersFaultIfAllWereAsSlow) {
  for (const auto& [slow_nodes, gathers] :
       {std::pair{1U, false}, {4U, false}, {1U, true}, {4U, true}}) {
    Json workload = calm(R"({"nodes": 4, "steps": 230, "barriers": {"step": "all"}, "ops": [
      {"name": "compute", "us": 5000, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "unpack", "us": 2000, "arrive": "step", "after": [{"op": "compute"},
       {"op": "compute", "offset": -1}, {"op": "compute", "offset": 1}]}]})");
    if (gathers) {
      workload["groups"]["writer"] = {3, 3};
      workload["barriers"]["step"] = "writer";
      workload["ops"][1]["on"] = "writer";
      for (const int node : {0, 1, 2})
        workload["ops"][1]["after"][node] = {{"op", "compute"}, {"node", node}};
    }
    workload["simulation"]["nodes_per_host"] = 4;
    for (std::uint32_t node = 0; node < 4; ++node) {
      workload["delays"].push_back(
          {{"op", "compute"}, {"node", node}, {"step", kSettled}, {"end_us", 2e6}});
      if (node >= slow_nodes) continue;
      workload["simulation"]["faults"].push_back({{"kind", "slow"},
                                                  {"node", node},
                                                  {"at_us", 2e6 - 100},
                                                  {"us", 200},
                                                  {"extra_us", 30'000}});
    }
    Trial trial(workload);
    expect_sound(trial);
    EXPECT_EQ(scopes_of_long_waits(trial.records().at(kSettled)),
              std::vector{slow_nodes == 1 ? CauseScope::node : CauseScope::all});
  }
}

TEST_P(LikeWork, OfGettingToAReadyOpIsNoNodesFaultIfAllStalled) {
  for (const auto& [stalled, all_did_before] : {std::pair{1U, false}, {4U, false}, {1U, true}}) {
    Json workload = calm(R"({"nodes": 5, "steps": 230, "groups": {"reader": [0, 0], "rest": [1, 4]},
      "barriers": {"step": "rest"}, "ops": [
      {"name": "read", "on": "reader", "us": 5000, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "use", "on": "rest", "us": 2000, "arrive": "step", "after": [{"op": "read", "node": 0}]}]})");
    workload["simulation"]["nodes_per_host"] = 5;
    workload["delays"] = {{{"op", "read"}, {"node", 0}, {"step", kSettled}, {"end_us", 2e6}}};
    for (std::uint32_t node = 5 - stalled; node < 5; ++node) {
      workload["simulation"]["faults"].push_back(
          {{"kind", "pause"}, {"node", node}, {"at_us", 2e6 - 100}, {"us", 40'000}});
    }
    if (all_did_before) {
      constexpr double kBeforeUs = 2e6 - 60'000;
      workload["delays"].push_back(
          {{"op", "read"}, {"node", 0}, {"step", kSettled - 2}, {"end_us", kBeforeUs}});
      for (std::uint32_t node = 1; node < 5; ++node) {
        workload["simulation"]["faults"].push_back(
            {{"kind", "pause"}, {"node", node}, {"at_us", kBeforeUs - 100}, {"us", 40'000}});
      }
    }
    Trial trial(workload);
    expect_sound(trial);
    EXPECT_EQ(scopes_of_long_waits(trial.records().at(kSettled)),
              std::vector{stalled == 1 ? CauseScope::node : CauseScope::all});
  }
}

TEST_P(LikeWork, OfOneStragglerNeverBecomesTypical) {
  Json workload = calm(R"({"nodes": 8, "steps": 4401, "barriers": {"step": "all"}, "ops": [
    {"name": "tile", "us": 500, "after": [{"op": "tile", "lag": 1}, {"barrier": "step", "lag": 1}]},
    {"name": "end", "us": 1, "every": 200, "after": [{"op": "tile"}], "arrive": "step"}]})");
  workload["delays"] = {delay("tile", pick(0, 7), {4'001, 4'200}, 150'000)};
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_NEAR(OpCharges(trial.records().at(21)).own_ns[pick(0, 7)], 30e9, 1e8);
}

TEST_P(LikeWork, OfOneColdRoundMakesNoBaseline) {
  Json workload = calm(R"({"nodes": 24, "steps": 210, "barriers": {"step": "all"}, "ops": [
    {"name": "write", "every": 100, "us": 20000, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "advect", "us": 10000, "after": [{"barrier": "step", "lag": 1}, {"op": "write"}], "arrive": "step"}]})");
  workload["delays"] = {delay("write", 5, 100, 300'000), delay("write", 7, 200, 300'000)};
  for (std::uint32_t node = 0; node < 24; ++node)
    workload["delays"].push_back(delay("write", node, 0, 480'000));
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_NEAR(OpCharges(trial.records().at(100)).own_ns[5], 300 * kMilli, kMilli);
  EXPECT_NEAR(OpCharges(trial.records().at(200)).own_ns[7], 300 * kMilli, kMilli);
}

TEST_P(LikeWork, OfALoneNodeIsItsOwnEarlierRuns) {
  Json workload = calm(R"({"nodes": 4, "steps": 160, "groups": {"reader": [0, 0]},
    "barriers": {"step": "all"}, "ops": [
    {"name": "read", "on": "reader", "every": 10, "us": 5000, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "advect", "us": 10000, "arrive": "step",
     "after": [{"barrier": "step", "lag": 1}, {"op": "read", "node": 0}]}]})");
  workload["delays"] = {delay("read", 0, 30, 1e6), delay("read", 0, 150, 1e6)};
  Trial trial(workload);
  expect_sound(trial);
  for (const std::uint64_t step : {30, 150})
    EXPECT_NEAR(OpCharges(trial.records().at(step)).own_ns[0], kSecond, 6 * kMilli) << step;
}

TEST_P(LikeWork, OfTheOnlyNodeIsItsOwnEarlierRuns) {
  Json workload = calm(R"({"nodes": 1, "steps": 10, "barriers": {"step": "all"}, "ops": [
    {"name": "advect", "us": 5000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
  workload["delays"] = {delay("advect", 0, 5, 50'000)};
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_NEAR(OpCharges(trial.records().at(5)).own_ns[0], 50 * kMilli, kMilli);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LikeWork, seeds(1));

}  // namespace
}  // namespace lastin::oracle
