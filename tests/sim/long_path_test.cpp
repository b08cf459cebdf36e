// A path that is not walked to its end is summed up, and the summary must not lose the cause.
#include "scenario.h"

namespace lastin::oracle {
namespace {

class LongPath : public Scenario {
 protected:
  // Each op arrives at a barrier of its own, and the next one waits for that.
  static Json many_barriers(int count, int steps) {
    Json workload = calm(R"({"nodes": 3, "steps": 1})");
    workload["steps"] = steps;
    const auto barrier = [&](int i) { return "b" + std::to_string((i + count) % count); };
    for (int i = 0; i < count; ++i) {
      workload["barriers"][barrier(i)] = "all";
      Json wait = {{"barrier", barrier(i - 1)}};
      if (i == 0) wait["lag"] = 1;
      workload["ops"].push_back({{"name", "op" + std::to_string(i)},
                                 {"us", 200},
                                 {"jitter_us", 10},
                                 {"after", {wait}},
                                 {"arrive", barrier(i)}});
    }
    return workload;
  }

  // Node 2 runs these one after another, and takes no part in the barrier that waits for them.
  static constexpr int kOps = 24;
  static Json fed_by_an_outsider(int steps, int every) {
    Json workload = calm(R"({"nodes": 3, "steps": 1,
      "groups": {"members": [0, 1], "source": [2, 2]}, "barriers": {"step": "members"}})");
    workload["steps"] = steps;
    for (int i = 0; i < kOps; ++i) {
      Json wait = {{"op", "op" + std::to_string((i + kOps - 1) % kOps)}};
      if (i == 0) wait["lag"] = 1;
      const std::string name = "op" + std::to_string(i);
      workload["ops"].push_back(
          {{"name", name}, {"on", "source"}, {"us", 20}, {"jitter_us", 1}, {"after", {wait}}});
    }
    workload["ops"].push_back(Json::parse(R"({"name": "check", "on": "members", "us": 10,
      "arrive": "step", "after": [{"op": "op23", "node": 2}]})"));
    workload["ops"].back()["every"] = every;
    return workload;
  }
};

// Each delay is smaller than the one before, so that none makes another redundant.
TEST_P(LongPath, KeepsTheCauseAmongFallingDelaysOnNodesThatTakeNoPartInTheBarrier) {
  Json workload = fed_by_an_outsider(6'001, 3'000);
  for (int i = 0; i < kOps; ++i) {
    workload["delays"].push_back(
        delay("op" + std::to_string(i), 2, 2'890 + 10 * i, 40'000 - 1'500 * i));
  }
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_TRUE(blames(trial.records().at(1), CauseKind::op, 2, "op0"));
  EXPECT_TRUE(blames(trial.records().at(2), CauseKind::op, 2, "op12"));
  EXPECT_TRUE(trial.records().at(2).chains.at(0).fold);
}

// Generations are too short here for the source to be told where each began.
TEST_P(LongPath, KeepsTheCauseAfterLargerDelaysOnANodeThatHasYetToLearnOfTheStart) {
  Json workload = fed_by_an_outsider(3'201, 20);
  workload["simulation"]["ring_ops"] = 512;
  for (int i = 0; i < 7; ++i) {
    workload["delays"].push_back(delay("op" + std::to_string(i), 2, 2'995, 6'000 + 100 * i));
  }
  workload["delays"].push_back(delay("op10", 2, 3'002, 5'000));
  workload["delays"].push_back(delay("op11", 2, 3'002, 1'000));
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_TRUE(blames(trial.records().at(151), CauseKind::op, 2, "op10"));
  EXPECT_TRUE(trial.records().at(151).chains.at(0).fold);
}

TEST_P(LongPath, SumsANodeThatIsALittleSlowAndChargesEachGenerationItsOwnPart) {
  constexpr std::uint64_t kEvery = 3'000;
  Json workload = calm(R"({"nodes": 8, "steps": 9001, "barriers": {"step": "all"}, "ops": [
    {"name": "hop", "us": 100, "jitter_us": 1, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "check", "every": 3000, "us": 10, "after": [{"op": "hop"}], "arrive": "step"}]})");
  workload["simulation"]["ring_ops"] = 512;
  workload["delays"] = {delay("hop", 2, {kEvery + 1, 2 * kEvery}, 50),
                        delay("hop", 2, {2 * kEvery + 1, 3 * kEvery}, 30)};
  for (int i = 0; i < 20; ++i) {
    workload["delays"].push_back(delay("hop", 2, kEvery + 100 * (i + 1), 2'000 >> i % 4));
  }
  Trial trial(workload);
  expect_sound(trial);
  for (const auto& [generation, excess_ns] : {std::pair{2, 168.75e6}, {3, 90e6}}) {
    const Record& record = trial.records().at(generation);
    ASSERT_TRUE(blames(record, CauseKind::op, 2, "hop"));
    EXPECT_NEAR(record.cause.value().excess_ns(), excess_ns, excess_ns / 20);
    EXPECT_NEAR(record.cause.value().runs, kEvery, kEvery / 20.0);
  }
}

TEST_P(LongPath, ThroughManyBarriersIsListedOnlyAFewTimesAndStillHasItsCause) {
  for (const int count : {24, 200}) {
    Json workload = many_barriers(count, 50);
    // In one round, more delays than a summary holds, each smaller than the one before.
    const int apart = count / 12;
    const auto op = [&](int delayed) { return "op" + std::to_string(apart * delayed); };
    for (int i = 0; i < 12; ++i)
      workload["delays"].push_back(delay(op(i), i % 3, 45, 9'000 - 500 * i));
    Trial trial(workload);
    expect_sound(trial);
    std::size_t links = 0;
    for (int i = 0; i < count; ++i) {
      const std::vector<Record>& records = trial.ledger().log("b" + std::to_string(i)).records;
      links += records.at(43).chains.at(0).links.size();
      EXPECT_TRUE(blames(records.at(45), CauseKind::op, 0, op(0)));
      if (const int next = i / apart + 1; next < 12) {
        EXPECT_TRUE(blames(records.at(46), CauseKind::op, next % 3, op(next)));
      } else {
        EXPECT_FALSE(records.at(46).cause) << describe(records.at(46));
      }
    }
    EXPECT_LT(links, 10U * count);
  }
}

// Each barrier's second generation begins just before a delay, which is smaller than the last.
TEST_P(LongPath, HasItsOwnCauseWhenMoreGenerationsAreOpenThanASummaryHasRoomFor) {
  constexpr int kBarriers = 20;
  for (const double us : {1'500.0, 30.0}) {
    Json workload = calm(R"({"nodes": 20, "steps": 1000, "barriers": {"step": "all"}, "ops": [
      {"name": "work", "us": 4000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
    workload["simulation"]["ring_ops"] = 64;
    for (int i = 0; i < kBarriers; ++i) {
      const std::string name = "seldom" + std::to_string(i);
      workload["barriers"][name] = "all";
      workload["ops"].push_back({{"name", name},
                                 {"us", 1},
                                 {"after", {{{"op", "work"}}}},
                                 {"every", 300 + 10 * i},
                                 {"arrive", name}});
      workload["delays"].push_back(delay("work", i, 305 + 10 * i, us * (30 - i)));
    }
    Trial trial(workload);
    expect_sound(trial);
    for (int i = 0; i < kBarriers; ++i) {
      const Record& record = trial.ledger().log("seldom" + std::to_string(i)).records.at(2);
      EXPECT_TRUE(blames(record, CauseKind::op, i, "work")) << i;
    }
  }
}

// The path leaves the steps for longer than node 0 keeps every parked summary, and each step adds
// one.
TEST_P(LongPath, KeepsACauseThatWasParkedLongBeforeASeldomBarrierAsks) {
  Json workload = calm(R"({"nodes": 9, "steps": 5900, "groups": {"members": [0, 7], "io": [8, 8]},
    "barriers": {"step": "members", "dumped": "io"}, "ops": [
    {"name": "work", "on": "members", "us": 100, "jitter_us": 1, "arrive": "step",
     "after": [{"barrier": "step", "lag": 1}]},
    {"name": "dump", "on": "io", "us": 400000, "every": 3000, "arrive": "dumped",
     "after": [{"barrier": "step", "lag": 1}]}]})");
  workload["simulation"]["ring_ops"] = 512;
  workload["delays"] = {delay("work", 2, {1'000, 5'899}, 40), delay("work", 3, 2'900, 200'000)};
  Trial trial(workload);
  expect_sound(trial);
  const Record& record = trial.ledger().log("dumped").records.at(1);
  EXPECT_TRUE(blames(record, CauseKind::op, 3, "work"));
  EXPECT_TRUE(record.chains.at(0).fold);
}

// The links are too many to take along to node 0, and so are sent ahead.
TEST_P(LongPath, ThatFoldsAfterManyLinksOfOneNodeWaitsForItsParkedCause) {
  Json workload = calm(R"({"nodes": 4, "steps": 2001, "barriers": {"step": "all", "seldom": "all"},
    "ops": [
    {"name": "work", "us": 500, "arrive": "step", "after": [{"barrier": "step", "lag": 1}]},
    {"name": "check", "us": 1, "every": 1000, "arrive": "seldom", "after": [{"op": "work"}]}]})");
  workload["simulation"]["ring_ops"] = 256;
  workload["delays"] = {delay("work", 2, {1'500, 2'000}, 100), delay("work", 3, 1'100, 200'000)};
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_TRUE(blames(trial.ledger().log("seldom").records.at(2), CauseKind::op, 3, "work"));
}

TEST_P(LongPath, OfStepsThatEachHaveADelayDoesNotLengthenTheirMessages) {
  constexpr int kSteps = 600;
  Json workload = calm(R"({"nodes": 16, "steps": 600, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 5000, "jitter_us": 5, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "halo", "us": 100, "arrive": "step",
     "after": [{"op": "work"}, {"op": "work", "offset": 1}]}]})");
  for (int step = 0; step < kSteps; ++step)
    workload["delays"].push_back(delay("work", step % 8, step, 300 + 170 * (step % 5)));
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_TRUE(blames(trial.records().at(kSteps - 1), CauseKind::op, (kSteps - 1) % 8, "work"));
  const auto& bytes = trial.wiretap().bytes(12);
  EXPECT_LE(bytes.at(MessageType::mail) / kSteps, 40);
  EXPECT_LE(bytes.at(MessageType::trigger) / kSteps, 64);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongPath, seeds(2));

}  // namespace
}  // namespace lastin::oracle
