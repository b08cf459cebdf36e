#include "replay/workload.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "base/error.h"

namespace lastin {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

// Eight nodes, of which 2 to 4 are the group "mid".
std::string file_with(std::string_view rest) {
  return fmt::format(R"({{"nodes": 8, "steps": 50, "groups": {{"mid": [2, 4]}}, {}}})", rest);
}

std::string refusal(std::string_view json) {
  try {
    parse_workload(json);
  } catch (const BadInput& error) {
    return error.what();
  }
  return "accepted";
}

TEST(Workload, FaultsAreRefusedWithTheirPath) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"("ops": [{"name": "a"}], "node": 1)", "$.node: unknown key"},
      {R"("ops": [{"name": "a"}], "nodes": 8)", "$.nodes: given twice"},
      {R"("seed": 1)", R"($: "ops" is missing)"},
      {R"("ops": [])", "$.ops: is empty"},
      {R"("ops": [{"name": "a"}, {"name": "a"}])", "$.ops[1].name: the op name"},
      {R"("ops": [{"name": ""}])", "$.ops[0].name: a name must be"},
      {R"("ops": [{"name": "a", "us": -1}])", "$.ops[0].us: is -1"},
      {R"("ops": [{"name": "a", "us": "5"}])", "$.ops[0].us: must be a number"},
      {R"("ops": [{"name": "a", "every": 0}])", "$.ops[0].every: is 0"},
      {R"("ops": [{"name": "a", "every": 1.5}])", "$.ops[0].every: must be a whole"},
      {R"("ops": [{"name": "a", "on": "top"}])", "$.ops[0].on: unknown group"},
      {R"("ops": [{"name": "a"}], "work": "nap")", "$.work: must be"},
      {R"("ops": [{"name": "a"}], "clocks": {"drift_ppm": 501})", "$.clocks.drift_ppm: is 501"},
      {R"("ops": [{"name": "a", "after": [{"op": "b"}]}])", "$.ops[0].after[0].op: unknown op"},
      {R"("ops": [{"name": "a", "after": [{"op": "a", "lag": -1}]}])", "$.ops[0].after[0].lag"},
      {R"("ops": [{"name": "a", "after": [{"op": "a", "node": 1, "offset": 1}]}])",
       "$.ops[0].after[0]: has both"},
      {R"("ops": [{"name": "a", "on": "mid"}, {"name": "b", "after": [{"op": "a", "node": 5}]}])",
       "$.ops[1].after[0].node: node 5 is outside"},
      {R"("ops": [{"name": "a", "on": "mid"}, {"name": "b", "after": [{"op": "a"}]}])",
       "$.ops[1].after[0]: node 0 is outside"},
      {R"("ops": [{"name": "a", "after": [{"op": "a", "offset": 1}]}])",
       "$.ops[0].after[0]: a cycle of waits, a -> a"},
      {R"("barriers": {"s": "all"}, "ops": [{"name": "a", "after": [{"barrier": "s"}]},
          {"name": "b", "after": [{"op": "a", "lag": 1}, {"op": "a"}], "arrive": "s"}])",
       "$.ops[0].after[0]: a cycle of waits, a -> barrier s -> b -> a"},
      {R"("barriers": {"s": "all"}, "ops": [{"name": "a", "on": "mid", "arrive": "s"}])",
       "$.barriers.s: no op of node 0"},
      {R"("barriers": {"s": "mid"}, "ops": [{"name": "a", "arrive": "s"}])",
       "$.ops[0].arrive: node 0 runs this op but is outside"},
      {R"("barriers": {"s": "all"},
          "ops": [{"name": "a", "arrive": "s"}, {"name": "b", "on": "mid", "arrive": "s"}])",
       "$.ops[1].arrive: node 2 has another op"},
      {R"("barriers": {"s": "all"},
          "ops": [{"name": "a", "arrive": "s"}, {"name": "b", "every": 2, "arrive": "s"}])",
       "$.ops[1].arrive: other ops arrive"},
      {R"("ops": [{"name": "a", "on": "mid"}],
          "delays": [{"op": "a", "node": 1, "step": 0, "us": 1}])",
       "$.delays[0].node: node 1 is outside"},
      {R"("ops": [{"name": "a"}], "delays": [{"op": "a", "node": 1, "step": [5, 4], "us": 1}])",
       "$.delays[0].step[1]: is 4"},
      {R"("ops": [{"name": "a"}], "delays": [{"op": "a", "node": 1, "step": [4, 5], "end_us": 1}])",
       "$.delays[0].step: \"end_us\" is for one step"},
  };
  for (const auto& [rest, expected] : cases) {
    EXPECT_THAT(refusal(file_with(rest)), StartsWith(expected)) << rest;
  }
}

TEST(Workload, WhatIsNotJsonIsRefusedWithItsPlace) {
  EXPECT_THAT(refusal("{\n \"nodes\": 2,\n}"), StartsWith("line 3, column 1"));
  EXPECT_THAT(refusal(""), StartsWith("line 1, column 1"));
  EXPECT_THAT(refusal(file_with("\"ops\": [{\"name\": \"\xe9\"}]")), HasSubstr("UTF-8"));
  EXPECT_THAT(refusal(std::string(1'000'000, '[')), StartsWith("line 1"));
  EXPECT_THAT(refusal(R"({"nodes": 65537})"), HasSubstr("from 1 to 65536"));
}

TEST(Workload, ReadsFilesAsEditorsSaveThem) {
  const Workload workload = parse_workload(
      "\xEF\xBB\xBF{\"nodes\": 2.0,\r\n\"steps\": 1e3,\r\n"
      "\"ops\": [{\"name\": \"海\", \"us\": 0.0015}]}\r\n");
  EXPECT_EQ(workload.nodes, 2);
  EXPECT_EQ(workload.steps, 1'000);
  EXPECT_EQ(workload.ops[0].name, "海");
  EXPECT_EQ(workload.ops[0].duration_ns, 2);
}

TEST(Workload, TwoHostsCopiesMayDifferInTheirLineEndsButNotInContent) {
  const auto hash_of = [](const std::string& start, const std::string& line_end, int steps) {
    return parse_workload(start + R"({"nodes": 1, "steps": )" + std::to_string(steps) + "," +
                          line_end + R"("ops": [{"name": "a", "us": 1}]})" + line_end)
        .text_hash;
  };
  EXPECT_EQ(hash_of("", "", 2), hash_of("\xEF\xBB\xBF", "\r\n", 2));
  EXPECT_NE(hash_of("", "", 2), hash_of("", "", 3));
}

TEST(Workload, OffsetsWrapRoundTheAwaitedGroupFromAnyNode) {
  for (const int offset : {-7, -1, 0, 1, 5}) {
    const Workload workload = parse_workload(file_with(fmt::format(
        R"("ops": [{{"name": "a", "on": "mid"}},
                   {{"name": "b", "after": [{{"op": "a", "offset": {}}}]}}])",
        offset)));
    for (int node = 0; node < 8; ++node) {
      EXPECT_EQ(workload.source(workload.ops[1].after[0], node), 2 + (node - 2 + offset + 30) % 3);
    }
  }
}

TEST(Workload, DelaysThatOverlapAddUp) {
  const Workload workload = parse_workload(file_with(R"("ops": [{"name": "a", "us": 1}], "delays": [
      {"op": "a", "node": 3, "step": [10, 19], "us": 100}, {"op": "a", "node": 3, "step": 19, "us": 20},
      {"op": "a", "node": 3, "step": 20, "us": 3}, {"op": "a", "node": 4, "step": 7, "end_us": 9}])"));
  const OpTimes times = workload.times(0, 3);
  for (const auto& [step, us] :
       {std::pair{9, 1}, {10, 101}, {18, 101}, {19, 121}, {20, 4}, {21, 1}}) {
    EXPECT_EQ(times.duration_ns(step), us * kMicro) << step;
  }
  const OpTimes other = workload.times(0, 4);
  EXPECT_EQ(other.duration_ns(15), kMicro);
  EXPECT_EQ(other.delays().end_ns(7), 9 * kMicro);
  EXPECT_EQ(other.delays().end_ns(8), std::nullopt);
}

TEST(Workload, JitterAndClocksFillTheirRangesAndFollowTheSeed) {
  const auto with_seed = [](int seed) {
    return parse_workload(file_with(fmt::format(
        R"("seed": {}, "clocks": {{"offset_us": 50, "drift_ppm": 20}},
           "ops": [{{"name": "a", "us": 1, "jitter_us": 0.009}}])",
        seed)));
  };
  const auto durations = [](const Workload& workload, std::uint32_t node) {
    std::vector<Nanos> all(500);
    for (std::size_t step = 0; step < all.size(); ++step)
      all[step] = workload.times(0, node).duration_ns(step);
    return all;
  };
  const Workload workload = with_seed(1);
  const auto first = durations(workload, 0);
  EXPECT_THAT(std::set(first.begin(), first.end()),
              testing::ElementsAre(1000, 1001, 1002, 1003, 1004, 1005, 1006, 1007, 1008, 1009));
  EXPECT_EQ(first, durations(with_seed(1), 0));
  EXPECT_NE(first, durations(with_seed(2), 0));
  EXPECT_NE(first, durations(workload, 1));

  std::set<Nanos> offsets_in_tens_of_us;
  for (std::uint32_t node = 0; node < 1'000; ++node) {
    offsets_in_tens_of_us.insert(workload.skew(node).offset_ns / (10 * kMicro + 1));
    EXPECT_LE(std::abs(workload.skew(node).rate_ppm), 20);
  }
  EXPECT_THAT(offsets_in_tens_of_us, testing::ElementsAre(-4, -3, -2, -1, 0, 1, 2, 3, 4));
}

}  // namespace
}  // namespace lastin
