// The injected op is the cause, however indirect the way from it to the barrier.
#include "scenario.h"

namespace lastin::oracle {
namespace {

class CauseIs : public Scenario {
 protected:
  // Runs the workload with one more delay, and expects it as the cause of that step's generation.
  static Record expect_found(Json workload, std::string_view op, std::uint32_t node,
                             std::uint64_t step, double us, std::uint64_t generation) {
    workload["delays"].push_back(delay(op, node, step, us));
    Trial trial(workload);
    expect_sound(trial);
    const Record& record = trial.records().at(generation);
    EXPECT_TRUE(blames(record, CauseKind::op, node, op));
    if (record.cause) {
      EXPECT_NEAR(record.cause->excess_ns(), us * kMicro, 100 * kMicro);
    }
    return record;
  }
  static Record expect_found(const Json& workload, std::string_view op, std::uint32_t node,
                             double us) {
    return expect_found(workload, op, node, kSettled, us, kSettled);
  }

  static Json plain() {
    return calm(R"({"nodes": 24, "steps": 400, "barriers": {"step": "all"}, "ops": [
      {"name": "work", "us": 5000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}],
       "arrive": "step"}]})");
  }
};

TEST_P(CauseIs, SeveralMessagesFromTheLastArriver) {
  const Json workload = calm(R"({"nodes": 24, "steps": 230, "barriers": {"step": "all"}, "ops": [
    {"name": "a", "us": 3000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "b", "us": 900, "jitter_us": 50, "after": [{"op": "a", "offset": 5}]},
    {"name": "c", "us": 900, "jitter_us": 50, "after": [{"op": "b", "offset": 5}]},
    {"name": "d", "us": 900, "jitter_us": 50, "after": [{"op": "c", "offset": 5}],
     "arrive": "step"}]})");
  Json roomy = workload;
  roomy["workers"] = 4;
  const std::uint32_t node = pick(0, 23);
  const Record record = expect_found(roomy, "a", node, 6000);
  EXPECT_EQ(raw(record.ready_last), (node + 9) % 24);
  EXPECT_EQ(record.chains.at(0).links.size(), 4U);
  expect_found(workload, "a", node, 6000);
}

TEST_P(CauseIs, AShortOpBesideALongHealthyOne) {
  Json workload = calm(R"({"nodes": 24, "steps": 230, "barriers": {"step": "all"}, "ops": [
    {"name": "short", "us": 50, "jitter_us": 5, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "long", "us": 20000, "jitter_us": 100, "after": [{"op": "short"}],
     "arrive": "step"}]})");
  expect_found(workload, "short", pick(0, 23), 600);
}

TEST_P(CauseIs, AnUnrelatedOpThatHeldTheWorker) {
  const Json workload = calm(R"({"nodes": 24, "steps": 230, "barriers": {"step": "all"}, "ops": [
    {"name": "log", "us": 200, "jitter_us": 20, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "work", "us": 5000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}],
     "arrive": "step"}]})");
  const Record record = expect_found(workload, "log", pick(0, 23), 4000);
  EXPECT_EQ(record.chains.at(0).links.at(0).delayed_by, DelayedBy::worker);
}

// `consume` becomes ready at 8 ms instead of 2, and finds `chore` on the worker until 8.3.
TEST_P(CauseIs, ThePreconditionOfAnOpThatWasLateAndThenBrieflyQueued) {
  const Json workload = calm(R"({"nodes": 24, "steps": 230, "barriers": {"step": "all"},
    "groups": {"from": [0, 7], "to": [8, 15], "clock": [16, 23]}, "ops": [
    {"name": "produce", "on": "from", "us": 2000, "jitter_us": 20,
     "after": [{"barrier": "step", "lag": 1}], "arrive": "step"},
    {"name": "tick", "on": "clock", "us": 7600, "jitter_us": 20,
     "after": [{"barrier": "step", "lag": 1}], "arrive": "step"},
    {"name": "chore", "on": "to", "us": 700, "jitter_us": 20, "after": [{"op": "tick", "offset": 0}]},
    {"name": "consume", "on": "to", "us": 5000, "jitter_us": 20,
     "after": [{"op": "produce", "offset": 0}], "arrive": "step"}]})");
  const Record record = expect_found(workload, "produce", pick(0, 7), 6000);
  EXPECT_GT(record.chains.at(0).links.at(0).wait_ns, 50 * kMicro);
}

// `finish` queues behind `log` in every step. Larger, earlier delays lie on both its branches.
TEST_P(CauseIs, TheHolderOfTheWorkerHoweverManyDelaysCameBefore) {
  Json workload = calm(R"({"nodes": 6, "steps": 240, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 5000, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "trim", "us": 100, "after": [{"op": "work"}]},
    {"name": "log", "us": 500, "after": [{"op": "work"}]},
    {"name": "finish", "us": 1000, "after": [{"op": "trim"}], "arrive": "step"},
    {"name": "save", "us": 300, "every": 50, "after": [{"barrier": "step"}]}]})");
  for (int i = 0; i < 20; ++i) {
    workload["delays"].push_back(
        delay(i % 2 == 0 ? "trim" : "log", (i + 1) % 6, kSettled - 20 + i, 30'000 - 1'000 * i));
  }
  expect_found(workload, "log", 2, 4000);
}

// `output` is still running when the barrier triggers, and holds its worker for three more steps.
TEST_P(CauseIs, AnOpThatKeptOneOfSeveralWorkersToItself) {
  for (const auto& [workers, tiles, lost_ms] : {std::tuple{2, 8, 8}, {4, 8, 2}, {8, 16, 2}}) {
    Json workload = calm(R"({"nodes": 4, "steps": 230, "barriers": {"step": "all"}, "ops": [
      {"name": "output", "us": 100, "every": 10, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "join", "us": 10, "after": [], "arrive": "step"}]})");
    workload["workers"] = workers;
    for (int tile = 0; tile < tiles; ++tile) {
      const std::string name = "tile" + std::to_string(tile);
      workload["ops"].push_back(
          {{"name", name}, {"us", 2000}, {"after", {{{"barrier", "step"}, {"lag", 1}}}}});
      workload["ops"][1]["after"].push_back({{"op", name}});
    }
    const std::uint32_t node = pick(0, 3);
    const int step_ms = 2 * tiles / workers + lost_ms;
    workload["delays"] = {
        delay("output", node, kSettled, 3'000 * step_ms + 1'000 * pick(1, step_ms - 1))};
    Trial trial(workload);
    expect_sound(trial);
    for (std::uint64_t step = kSettled; step < kSettled + 3; ++step) {
      const Record& record = trial.records().at(step);
      ASSERT_TRUE(blames(record, CauseKind::op, node, "output")) << workers << " workers";
      EXPECT_NEAR(record.cause.value().excess_ns(), lost_ms * kMilli, 150 * kMicro);
    }
    // The step in which it ends is not charged all of it once more.
    for (const Record& record : std::span(trial.records()).subspan(kSettled + 3)) {
      EXPECT_LE(record.cause.value_or(Cause{}).excess_ns(), step_ms * kMilli) << describe(record);
    }
  }
}

TEST_P(CauseIs, TheMostExcessSummedOverThePathAndTheOthersFollow) {
  Json workload = calm(R"({"nodes": 8, "steps": 241, "barriers": {"step": "all"}, "ops": [
    {"name": "a", "us": 3000, "jitter_us": 20, "after": [{"op": "b", "offset": 1, "lag": 1}]},
    {"name": "b", "us": 3000, "jitter_us": 20, "after": [{"op": "a", "offset": -1}]},
    {"name": "check", "every": 20, "us": 10, "after": [{"op": "b"}], "arrive": "step"}]})");
  workload["delays"] = {delay("a", 3, {225, 234}, 1000), delay("b", 4, 230, 6000)};
  Trial trial(workload);
  expect_sound(trial);
  const Record& record = trial.records().at(12);
  ASSERT_TRUE(blames(record, CauseKind::op, 3, "a"));
  EXPECT_EQ(record.cause.value().runs, 10U);
  EXPECT_NEAR(record.cause.value().excess_ns(), 10e6, 0.2e6);
  ASSERT_EQ(record.other_causes.size(), 1U);
  EXPECT_EQ(record.other_causes[0].node, NodeId{4});
  EXPECT_NEAR(record.other_causes[0].excess_ns(), 6e6, 0.1e6);
}

TEST_P(CauseIs, ANodeThatIsSlowFromStepZero) {
  for (const std::uint32_t nodes : {24, 4, 3, 2}) {
    Json workload = plain();
    workload["nodes"] = nodes;
    workload["steps"] = 2000;
    const std::uint32_t node = pick(0, nodes - 1);
    workload["delays"] = {delay("work", node, {0, 1999}, 1000)};
    Trial trial(workload);
    expect_sound(trial);
    // From the end of the first second.
    for (std::uint64_t step = 165; step < 2000; ++step) {
      ASSERT_TRUE(blames(trial.records().at(step), CauseKind::op, node, "work")) << nodes;
    }
  }
}

TEST_P(CauseIs, ANodeThatSlowsGradually) {
  Json workload = plain();
  workload["steps"] = 1000;
  const std::uint32_t node = pick(0, 23);
  for (int step = 200; step < 1000; ++step) {
    workload["delays"].push_back(delay("work", node, {step, 999}, 3));
  }
  Trial trial(workload);
  expect_sound(trial);
  // From 500 us of excess, which is ten times the jitter.
  for (std::uint64_t step = 370; step < 1000; ++step) {
    ASSERT_TRUE(blames(trial.records().at(step), CauseKind::op, node, "work"));
  }
}

TEST_P(CauseIs, TheOpThatWasSlowOnAllNodesInOneStep) {
  Json workload = plain();
  for (std::uint32_t node = 0; node < 24; ++node) {
    workload["delays"].push_back(delay("work", node, kSettled, 3000));
  }
  Trial trial(workload);
  expect_sound(trial);
  const Record& record = trial.records().at(kSettled);
  EXPECT_TRUE(blames(record, CauseKind::op, raw(record.chains.at(0).links.at(0).node), "work"));
}

TEST_P(CauseIs, AnOpThatRunsOnOneOrTwoNodesOnly) {
  for (const std::uint32_t count : {1, 2}) {
    Json workload = plain();
    const std::uint32_t first = pick(0, 22);
    workload["groups"]["few"] = {first, first + count - 1};
    workload["ops"].push_back(Json::parse(R"({"name": "input", "on": "few", "us": 700,
      "jitter_us": 30, "after": [{"barrier": "step", "lag": 1}]})"));
    workload["ops"][0]["after"].push_back({{"op", "input"}, {"offset", 0}});
    expect_found(workload, "input", first + count - 1, 3000);
  }
}

TEST_P(CauseIs, AnOpThatRunsEvery25thStep) {
  for (const std::uint32_t count : {1, 24}) {
    Json workload = plain();
    workload["steps"] = 810;
    workload["groups"]["writers"] = {24 - count, 23};
    workload["ops"].push_back(Json::parse(R"({"name": "output", "on": "writers", "every": 25,
      "us": 9000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}]})"));
    workload["ops"][0]["after"].push_back({{"op", "output"}, {"offset", 0}});
    expect_found(workload, "output", pick(24 - count, 23), 800, 3000, 800);
  }
}

TEST_P(CauseIs, BehindTwoOtherBarriers) {
  const Json workload = calm(R"({"nodes": 24, "steps": 230,
    "groups": {"first": [16, 23], "second": [8, 15], "third": [0, 7]},
    "barriers": {"one": "first", "two": "second", "step": "third"}, "ops": [
    {"name": "a", "on": "first", "us": 3000, "jitter_us": 50,
     "after": [{"barrier": "step", "lag": 1}], "arrive": "one"},
    {"name": "b", "on": "second", "us": 1000, "jitter_us": 50, "after": [{"barrier": "one"}],
     "arrive": "two"},
    {"name": "c", "on": "third", "us": 1000, "jitter_us": 50, "after": [{"barrier": "two"}],
     "arrive": "step"}]})");
  const Record record = expect_found(workload, "a", pick(16, 23), 4000);
  EXPECT_EQ(record.chains.at(0).links.size(), 3U);
}

TEST_P(CauseIs, OnANodeInNoBarrier) {
  const Json workload = calm(R"({"nodes": 24, "steps": 230,
    "groups": {"io": [0, 3], "model": [4, 23]}, "barriers": {"step": "model"}, "ops": [
    {"name": "read", "on": "io", "us": 1000, "jitter_us": 50,
     "after": [{"barrier": "step", "lag": 1}]},
    {"name": "work", "on": "model", "us": 4000, "jitter_us": 50,
     "after": [{"op": "read", "offset": 0}], "arrive": "step"}]})");
  expect_found(workload, "read", pick(0, 3), 4000);
}

// `fetch` runs three steps ahead, so its delay is older than the previous trigger.
TEST_P(CauseIs, FoundWithSeveralGenerationsInFlight) {
  const Json workload = calm(R"({"nodes": 24, "steps": 240, "workers": 2,
    "barriers": {"step": "all"}, "ops": [
    {"name": "fetch", "us": 1000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 4}]},
    {"name": "work", "us": 5000, "jitter_us": 50, "after": [{"op": "fetch", "offset": 1}],
     "arrive": "step"}]})");
  expect_found(workload, "fetch", pick(0, 23), 20000);
  expect_found(workload, "work", pick(0, 23), 4000);
}

// A token goes round four nodes once a step, and the barrier triggers every `every` steps.
Json token_ring(Json workload, std::uint64_t every, std::uint64_t generations, double us) {
  workload["steps"] = every * generations + 1;
  for (int hop = 0; hop < 4; ++hop) {
    const std::string name = "hop" + std::to_string(hop);
    workload["groups"][name] = {2 + 5 * hop, 2 + 5 * hop};
    Json wait = {{"op", "hop" + std::to_string((hop + 3) % 4)}, {"offset", 0}};
    if (hop == 0) wait["lag"] = 1;
    workload["ops"].push_back(
        {{"name", name}, {"on", name}, {"us", us}, {"jitter_us", 2}, {"after", {wait}}});
  }
  workload["ops"][0]["after"].push_back({{"barrier", "step"}, {"lag", 1}});
  workload["ops"].push_back({{"name", "check"},
                             {"every", every},
                             {"us", 10},
                             {"after", {{{"op", "hop3"}, {"offset", 0}}}},
                             {"arrive", "step"}});
  return workload;
}

constexpr std::string_view kNoOps = R"({"nodes": 20, "barriers": {"step": "all"}})";

TEST_P(CauseIs, AtTheFarEndOf2000Links) {
  const Record record =
      expect_found(token_ring(calm(kNoOps), 500, 2, 600), "hop0", 2, 501, 5000, 2);
  EXPECT_EQ(record.chains.at(0).links.size(), 2001U);
  EXPECT_EQ(record.cause.value().link, 2000U);
  EXPECT_FALSE(record.chains.at(0).fold);
}

TEST_P(CauseIs, KeptPastTheLimitOnAChainsLength) {
  const Record record =
      expect_found(token_ring(calm(kNoOps), 3000, 2, 100), "hop1", 7, 3001, 5000, 2);
  const Chain& chain = record.chains.at(0);
  EXPECT_THAT(chain.links.size(),
              testing::AllOf(testing::Ge(kMaxWalkedLinks), testing::Le(kMaxWalkedLinks + 16)));
  EXPECT_EQ(chain.links.size() + chain.fold.value().links, 12'001U);
}

TEST_P(CauseIs, Found100000StepsBack) {
  const Json workload = calm(R"({"nodes": 3, "steps": 120001, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 100, "jitter_us": 2, "after": [{"op": "work", "offset": 1, "lag": 1}]},
    {"name": "check", "every": 120000, "us": 10, "after": [{"op": "work"}], "arrive": "step"}]})");
  const Record record = expect_found(workload, "work", pick(0, 2), 20'000, 5000, 1);
  EXPECT_GT(record.chains.at(0).fold.value().links, 90'000U);
}

TEST_P(CauseIs, NeverADelayThatTheBarrierDidNotWaitFor) {
  Json workload = calm(R"({"nodes": 24, "steps": 400, "workers": 2, "barriers": {"step": "all"},
    "groups": {"fast": [0, 11], "slow": [12, 23]}, "ops": [
    {"name": "slack", "on": "fast", "us": 1000, "jitter_us": 50,
     "after": [{"barrier": "step", "lag": 1}], "arrive": "step"},
    {"name": "work", "on": "slow", "us": 9000, "jitter_us": 50,
     "after": [{"barrier": "step", "lag": 1}, {"op": "slack", "offset": 0, "lag": 1}],
     "arrive": "step"},
    {"name": "aside", "us": 100, "jitter_us": 5, "after": [{"barrier": "step", "lag": 1}]}]})");
  const std::uint32_t node = pick(12, 23);
  workload["delays"] = {delay("slack", node - 12, {200, 299}, 7500), delay("aside", node, 210, 9e5),
                        delay("work", node, 250, 700)};
  Trial trial(workload);
  expect_sound(trial);
  for (const Record& record : trial.records()) {
    if (raw(record.generation) == 250) {
      EXPECT_TRUE(blames(record, CauseKind::op, node, "work"));
    } else {
      EXPECT_FALSE(record.cause) << describe(record);
    }
  }
}

// Links of 100 us cannot tell that node 5 was ready 50 us before node 7.
TEST_P(CauseIs, NotADelayThatOnlyBroughtItsNodeIntoATie) {
  Json workload = Json::parse(R"({"nodes": 9, "steps": 230, "barriers": {"step": "all"},
    "groups": {"fast": [0, 6], "slow": [7, 8]}, "ops": [
    {"name": "slack", "on": "fast", "us": 1000, "after": [{"barrier": "step", "lag": 1}],
     "arrive": "step"},
    {"name": "work", "on": "slow", "us": 6000, "after": [{"barrier": "step", "lag": 1}],
     "arrive": "step"}]})");
  workload["delays"] = {delay("slack", 5, kSettled, 4950)};
  Trial trial(workload, {.link_ns = 100 * kMicro, .settings = {.transport = Transport::udp}});
  expect_sound(trial);
  const Record& record = trial.records().at(kSettled);
  EXPECT_TRUE(record.ties.contains(NodeId{5}));
  EXPECT_FALSE(record.cause) << describe(record);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CauseIs, seeds(2));

}  // namespace
}  // namespace lastin::oracle
