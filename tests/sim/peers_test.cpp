// A node is charged only for what its peers did not do alike.
#include "program.h"

namespace lastin::oracle {
namespace {

testing::AssertionResult has_scope(const Record& record, CauseScope scope, std::string_view op) {
  if (record.cause && record.cause->scope == scope && record.cause->op.name() == op) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << describe(record);
}

Nanos charged_ns(const Record& record, CauseScope scope, CauseKind kind = CauseKind::op) {
  Nanos sum_ns = 0;
  record.each_cause([&](const Cause& cause) {
    if (cause.kind == kind && cause.scope == scope) sum_ns += cause.excess_ns();
  });
  return sum_ns;
}

// The last of them arrives.
void add_chained_ops(Json& workload, int count) {
  for (int op = 0; op < count; ++op) {
    workload["ops"].push_back({{"name", "op" + std::to_string(op)},
                               {"us", 10'000},
                               {"after", {{{"op", workload["ops"].back()["name"]}}}}});
  }
  workload["ops"].back()["arrive"] = "step";
}

class Peers : public Scenario {
 protected:
  static void delay_all(Json& workload, std::string_view op, NodeRange nodes, std::uint64_t step,
                        double us) {
    for (std::uint32_t node = nodes.first; node <= nodes.last; ++node) {
      workload["delays"].push_back(delay(op, node, step, us));
    }
  }
};

// Each further node that is asked costs six datagrams, and the wake-ups that go with them.
TEST_P(Peers, AreTheSameFewForAllOfARecordsCauses) {
  constexpr std::uint32_t kNodes = 100;
  Json workload = calm(R"({"nodes": 100, "steps": 30, "barriers": {"step": "all"}, "ops": [
    {"name": "first", "us": 2000, "after": [{"barrier": "step", "lag": 1}]}]})");
  add_chained_ops(workload, 4);
  Trial plain(workload);
  expect_sound(plain);
  for (int op = 0; op < 4; ++op)
    workload["delays"].push_back(delay("op" + std::to_string(op), 50, 29, 5'000));
  Trial late(workload);
  expect_sound(late);
  EXPECT_EQ(late.records().at(29).other_causes.size(), 3);
  const auto asked_bytes = [](const Trial& trial, std::uint32_t node) {
    const auto& bytes = trial.wiretap().bytes(node);
    return bytes.contains(MessageType::peer_question) ? bytes.at(MessageType::peer_question) : 0;
  };
  std::size_t asked = 0;
  for (std::uint32_t node = 0; node < kNodes; ++node)
    asked += asked_bytes(late, node) > asked_bytes(plain, node) ? 1 : 0;
  EXPECT_THAT(asked, testing::AllOf(testing::Ge(11), testing::Le(12)));
}

TEST_P(Peers, AreAskedAboutTheCauseHoweverManyOpsFollowIt) {
  Json workload = calm(R"({"nodes": 4, "steps": 35, "barriers": {"step": "all"}, "ops": [
    {"name": "first", "us": 2000, "after": [{"barrier": "step", "lag": 1}]}]})");
  workload["delays"] = {delay("first", 2, 0, 5'000)};
  delay_all(workload, "first", {0, 3}, 30, 400'000);
  for (int op = 0; op < 30; ++op) {
    const std::string name = "op" + std::to_string(op);
    workload["ops"].push_back(
        {{"name", name}, {"us", 10'000}, {"after", {{{"op", workload["ops"].back()["name"]}}}}});
    delay_all(workload, name, {0, 3}, 30, 10'000);
  }
  workload["ops"].back()["arrive"] = "step";
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_TRUE(blames(trial.records().at(0), CauseKind::op, 2, "first"));
  EXPECT_TRUE(has_scope(trial.records().at(30), CauseScope::all, "first"));
  for (const Cause& cause : trial.records().at(30).other_causes) {
    EXPECT_EQ(cause.scope, CauseScope::all);
  }
}

TEST_P(Peers, AreAskedAboutAFirstRunHoweverManyOthersAreLonger) {
  Json workload = calm(R"({"nodes": 4, "steps": 1, "barriers": {"step": "all"}, "ops": [
    {"name": "first", "us": 1000}]})");
  workload["delays"] = {delay("first", 2, 0, 7'000)};
  add_chained_ops(workload, 200);
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_TRUE(blames(trial.records().at(0), CauseKind::op, 2, "first"));
}

TEST_P(Peers, AreAskedAgainInTheNextStep) {
  for (const double own_us : {10'000, 100'000}) {
    Json workload = calm(R"({"nodes": 4, "steps": 230, "barriers": {"step": "all"}, "ops": [
      {"name": "work", "us": 5000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}],
       "arrive": "step"}]})");
    workload["delays"] = {delay("work", 2, kSettled - 1, own_us), delay("work", 2, kSettled, 5'000),
                          delay("work", 1, kSettled + 1, 100'000)};
    delay_all(workload, "work", {0, 3}, kSettled, 100'000);
    Trial trial(workload);
    expect_sound(trial);
    EXPECT_TRUE(has_scope(trial.records().at(kSettled - 1), CauseScope::node, "work"));
    EXPECT_TRUE(has_scope(trial.records().at(kSettled), CauseScope::all, "work"));
    EXPECT_TRUE(has_scope(trial.records().at(kSettled + 1), CauseScope::node, "work"));
  }
}

TEST_P(Peers, AreAskedAboutARecordThatAPauseHasHeldUp) {
  for (const bool own_first : {false, true}) {
    Json workload = calm(R"({"nodes": 4, "steps": 260, "barriers": {"step": "all"}, "ops": [
      {"name": "work", "us": 5000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}],
       "arrive": "step"}]})");
    const std::uint64_t own = own_first ? kSettled : kSettled + 10;
    const std::uint64_t common = own_first ? kSettled + 10 : kSettled;
    workload["delays"] = {delay("work", 2, own, 40'000), delay("work", 2, common, 500)};
    delay_all(workload, "work", {0, 3}, common, 40'000);
    Trial rehearsal(workload);
    rehearsal.finish();
    const Nanos arrived_ns = rehearsal.history().arrival(0, kSettled + 10, 2)->end_ns;
    workload["simulation"]["faults"].push_back(
        {{"kind", "pause"}, {"node", 2}, {"at_us", arrived_ns / kMicro + 1'000}, {"us", 4e5}});
    Trial trial(workload);
    expect_sound(trial);
    EXPECT_TRUE(has_scope(trial.records().at(own), CauseScope::node, "work"));
    EXPECT_TRUE(has_scope(trial.records().at(common), CauseScope::all, "work"));
  }
}

// Node 2 is the only one still at work when all are stopped.
TEST_P(Peers, ThatDieAfterAStopOfTheWholeRunLeaveItToNoNode) {
  Json workload = calm(R"({"nodes": 12, "steps": 260, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 2000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
  workload["delays"] = {delay("work", 2, {0, 259}, 20'000)};
  Trial rehearsal(workload);
  rehearsal.finish();
  const Nanos stop_us = rehearsal.history().arrival(0, kSettled, 2)->end_ns / kMicro - 8'000;
  Json& faults = workload["simulation"]["faults"];
  for (int node = 0; node < 12; ++node)
    faults.push_back({{"kind", "pause"}, {"node", node}, {"at_us", stop_us}, {"us", 1.5e6}});
  faults.push_back({{"kind", "kill"}, {"node", 11}, {"at_us", stop_us + 1'520'000}});
  Trial trial(workload, {.settings = {.node_timeout_ns = 5 * kSecond}});
  trial.finish();
  const Record& record = trial.records().at(kSettled);
  EXPECT_LT(charged_ns(record, CauseScope::node), 400 * kMilli) << describe(record);
  EXPECT_GT(charged_ns(record, CauseScope::all), kSecond) << describe(record);
}

TEST_P(Peers, TellANodesOwnDelayFromACommonOneBeforeItOnItsChain) {
  for (std::uint32_t node = 0; node < 3; ++node) {
    Json workload = calm(R"({"nodes": 6, "steps": 230, "barriers": {"step": "all"}, "ops": [
      {"name": "work", "us": 5000, "jitter_us": 100, "after": [{"barrier": "step", "lag": 4}],
       "arrive": "step"}]})");
    workload["delays"] = {delay("work", node, kSettled + 3, 60'000)};
    delay_all(workload, "work", {0, 5}, kSettled, 100'000);
    Trial trial(workload);
    expect_sound(trial);
    const Record& record = trial.records().at(kSettled + 3);
    ASSERT_TRUE(blames(record, CauseKind::op, node, "work"));
    EXPECT_TRUE(has_scope(record, CauseScope::node, "work"));
    EXPECT_NEAR(record.cause.value().excess_ns(), 60e6, 1e6);
  }
}

TEST_P(Peers, TellACommonSpellFromANodesOwnDelayAmidIt) {
  for (const double own_us : {50'000, 500'000}) {
    Json workload = calm(R"({"nodes": 6, "steps": 230, "barriers": {"step": "all", "out": "all"},
      "ops": [{"name": "work", "us": 5000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"},
      {"name": "write", "every": 20, "us": 100, "after": [{"op": "work"}], "arrive": "out"}]})");
    workload["delays"] = {delay("work", 2, {205, 216}, 600), delay("work", 2, 210, own_us)};
    for (std::uint64_t step = 205; step <= 216; ++step) {
      delay_all(workload, "work", {0, 5}, step, 20'000);
    }
    Trial trial(workload);
    expect_sound(trial);
    const Record& record = trial.ledger().log("out").records.at(11);
    EXPECT_NEAR(charged_ns(record, CauseScope::node), (own_us + 600) * 1e3, 1e6);
    EXPECT_NEAR(charged_ns(record, CauseScope::all), 12 * 20.6e6 - 0.6e6, 1e6);
  }
}

// No node waits for another. One barrier sees each run by itself, and one all of them together.
class PeersApart : public Peers {
 protected:
  static Json free_running() {
    return calm(R"({"nodes": 4, "steps": 801, "barriers": {"step": "all", "out": "all"}, "ops": [
      {"name": "work", "us": 5000, "jitter_us": 20, "arrive": "step"},
      {"name": "write", "every": 800, "us": 10, "after": [{"op": "work"}], "arrive": "out"}]})");
  }
  static void add_spell(Json& workload, NodeRange nodes, std::uint64_t first, std::uint64_t runs,
                        double us) {
    for (std::uint64_t step = first; step < first + runs; ++step)
      delay_all(workload, "work", nodes, step, us);
  }
  static void expect_charges(const Json& workload, double own_ns, double common_ns) {
    Trial trial(workload);
    expect_sound(trial);
    for (const WorkloadBarrier& barrier : trial.workload().barriers) {
      Nanos node_ns = 0;
      Nanos all_ns = 0;
      for (const Record& record : trial.ledger().log(barrier.name).records) {
        node_ns += charged_ns(record, CauseScope::node);
        all_ns += charged_ns(record, CauseScope::all);
      }
      EXPECT_NEAR(node_ns, own_ns, own_ns / 20) << barrier.name;
      EXPECT_NEAR(all_ns, common_ns, common_ns / 20) << barrier.name;
    }
  }
};

TEST_P(PeersApart, ShareASpellWithANodeThatFallsBehindInIt) {
  for (const std::uint64_t runs : {12, 60}) {
    Json workload = free_running();
    add_spell(workload, {0, 3}, kSettled, runs, 20'000);
    add_spell(workload, {2, 2}, kSettled, runs, 10'000);
    expect_charges(workload, static_cast<double>(runs) * 10e6, static_cast<double>(runs) * 20e6);
  }
}

TEST_P(PeersApart, ShareASpellThatHasLeftTheRings) {
  Json workload = free_running();
  workload["simulation"]["ring_ops"] = 256;
  add_spell(workload, {0, 3}, kSettled, 12, 20'000);
  add_spell(workload, {2, 2}, kSettled, 12, 10'000);
  expect_charges(workload, 120e6, 240e6);
}

TEST_P(PeersApart, ShareADelayThatALateNodeComesToAfterThem) {
  Json workload = free_running();
  add_spell(workload, {2, 2}, kSettled, 1, 200'000);
  add_spell(workload, {0, 3}, kSettled + 100, 1, 50'000);
  expect_charges(workload, 200e6, 50e6);
}

TEST_P(PeersApart, DoNotExcuseTwoDelaysWithOne) {
  Json workload = free_running();
  add_spell(workload, {2, 2}, kSettled, 1, 100'000);
  add_spell(workload, {0, 3}, kSettled + 2, 1, 60'000);
  expect_charges(workload, 100e6, 60e6);
}

TEST_P(PeersApart, AreAskedAboutTheLesserRunsOfACauseToo) {
  for (const double common_us : {3'000, 600}) {
    Json workload = free_running();
    workload["barriers"].erase("step");
    workload["ops"][0].erase("arrive");
    add_spell(workload, {0, 3}, kSettled, 100, common_us);
    add_spell(workload, {2, 2}, kSettled + 200, 10, 20'000);
    expect_charges(workload, 200e6, 100 * common_us * 1e3);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PeersApart, seeds(1));

TEST_P(Peers, DivideOneRunBetweenAllNodesAndTwoThatAreSlowerStill) {
  Json workload = calm(R"({"nodes": 8, "steps": 230, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 5000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
  delay_all(workload, "work", {0, 7}, kSettled, 30'000);
  delay_all(workload, "work", {4, 5}, kSettled, 6'000);
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_NEAR(charged_ns(trial.records().at(kSettled), CauseScope::node), 6e6, 1e5);
  EXPECT_NEAR(charged_ns(trial.records().at(kSettled), CauseScope::all), 30e6, 1e5);
}

TEST_P(Peers, TakeAStopOfTheWholeRunOutOfANodesDelay) {
  Json workload = calm(R"({"nodes": 4, "steps": 230, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 5000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
  workload["delays"] = {delay("work", 2, kSettled, 6e6)};
  for (int node = 0; node < 4; ++node) {
    workload["simulation"]["faults"].push_back(
        {{"kind", "pause"}, {"node", node}, {"at_us", 2e6}, {"us", 2.5e6}});
  }
  Trial trial(workload);
  expect_sound(trial);
  const Record& record = trial.records().at(kSettled);
  EXPECT_TRUE(blames(record, CauseKind::op, 2, "work"));
  EXPECT_NEAR(charged_ns(record, CauseScope::all), 2.5e9, 0.31e9);
  EXPECT_NEAR(charged_ns(record, CauseScope::node), record.duration_ns - 2'500 * kMilli, 0.32e9);
}

TEST_P(Peers, ThatHaveForgottenTheirRunsLeaveADelayUnknown) {
  Json workload = calm(R"({"nodes": 3, "steps": 9001, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 100, "after": [{"op": "work", "offset": 1, "lag": 1}]},
    {"name": "log", "every": 2, "us": 10, "after": [{"op": "work"}]},
    {"name": "check", "every": 9000, "us": 10, "after": [{"op": "work"}], "arrive": "step"}]})");
  delay_all(workload, "work", {0, 2}, 500, 3'000);
  for (std::uint64_t step = 3'000; step < 9'000; step += 10) {
    delay_all(workload, "log", {0, 2}, step, 2'900);
  }
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_EQ(charged_ns(trial.records().at(1), CauseScope::node), 0)
      << describe(trial.records().at(1));
  EXPECT_NEAR(charged_ns(trial.records().at(1), CauseScope::node, CauseKind::unknown), 3e6, 1e5);
}

TEST_P(Peers, ThatThereIsNoTimeToAskLeaveAFirstRunUnknown) {
  Json workload = Json::parse(R"({"nodes": 4, "steps": 1, "barriers": {"step": "all"}, "ops": [
    {"name": "first", "us": 1000}], "simulation": {"nodes_per_host": 1}})");
  workload["delays"] = {delay("first", 2, 0, 7'000)};
  add_chained_ops(workload, 1'000);
  Trial trial(workload, {.link_ns = 40 * kMilli});
  expect_sound(trial);
  EXPECT_GT(charged_ns(trial.records().at(0), CauseScope::node, CauseKind::unknown), 0);
}

TEST_P(Peers, AreTheNodesThatRunTheOpAndNotTheBarriersMembers) {
  Json workload = calm(R"({"nodes": 40, "steps": 50, "groups": {"ocean": [0, 35], "air": [36, 39]},
    "barriers": {"step": "ocean", "air": "air"}, "ops": [
    {"name": "radiation", "on": "air", "us": 10000, "arrive": "air",
     "after": [{"barrier": "step", "lag": 1}]},
    {"name": "advect", "on": "ocean", "us": 5000, "arrive": "step", "after": [{"barrier": "air"}]}]})");
  workload["delays"] = {delay("radiation", 38, 0, 200'000), delay("radiation", 39, 45, 200'000),
                        delay("radiation", 38, 45, 190'000)};
  delay_all(workload, "radiation", {36, 39}, 40, 400'000);
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_TRUE(blames(trial.records().at(0), CauseKind::op, 38, "radiation"));
  EXPECT_TRUE(has_scope(trial.records().at(40), CauseScope::all, "radiation"));
  EXPECT_TRUE(has_scope(trial.records().at(45), CauseScope::node, "radiation"));
}

TEST_P(Peers, AnswerForARunThatHasLeftTheRings) {
  Json workload = calm(R"({"nodes": 3, "steps": 18001, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 100, "after": [{"op": "work", "offset": 1, "lag": 1}]},
    {"name": "check", "every": 9000, "us": 10, "after": [{"op": "work"}], "arrive": "step"}]})");
  delay_all(workload, "work", {0, 2}, 500, 20'000);
  workload["delays"].push_back(delay("work", 1, 9'500, 20'000));
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_TRUE(has_scope(trial.records().at(1), CauseScope::all, "work"));
  EXPECT_TRUE(has_scope(trial.records().at(2), CauseScope::node, "work"));
}

TEST_P(Peers, AnswerForARunThatManyLesserDelaysFollowed) {
  Json workload = calm(R"({"nodes": 3, "steps": 9001, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 100, "after": [{"op": "work", "offset": 1, "lag": 1}]},
    {"name": "log", "every": 2, "us": 10, "after": [{"op": "work"}]},
    {"name": "check", "every": 9000, "us": 10, "after": [{"op": "work"}], "arrive": "step"}]})");
  delay_all(workload, "work", {0, 2}, 500, 900'000);
  for (std::uint64_t step = 1'000; step < 9'000; step += 20) {
    delay_all(workload, "log", {0, 2}, step, 1'500);
  }
  Trial trial(workload);
  expect_sound(trial);
  EXPECT_TRUE(has_scope(trial.records().at(1), CauseScope::all, "work"));
}

TEST_P(Peers, DidAlikeOnlyIfAnOpKeptAWorkerThereToo) {
  for (const bool on_all : {false, true}) {
    Json workload = calm(R"({"nodes": 4, "steps": 70, "workers": 2, "barriers": {"step": "all"},
      "ops": [{"name": "io", "us": 15000, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "a", "us": 10000, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "b", "us": 10000, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "c", "us": 10000, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "end", "us": 100, "arrive": "step", "after": [{"op": "a"}, {"op": "b"}, {"op": "c"}]}]})");
    delay_all(workload, "io", on_all ? NodeRange{0, 3} : NodeRange{2, 2}, 40, 400'000);
    Trial trial(workload);
    expect_sound(trial);
    for (std::uint64_t step = 41; step < 50; ++step) {
      EXPECT_TRUE(
          has_scope(trial.records().at(step), on_all ? CauseScope::all : CauseScope::node, "io"));
    }
  }
}

TEST_P(Peers, ThatArePausedHoldUpOneRecordOnly) {
  Json workload = calm(R"({"nodes": 4, "steps": 1500, "groups": {"a": [0, 1], "b": [2, 3]},
    "barriers": {"step": "a"}, "ops": [
    {"name": "work", "us": 1000, "after": [{"op": "work", "lag": 1}, {"barrier": "step", "lag": 1}]},
    {"name": "end", "on": "a", "us": 10, "arrive": "step", "after": [{"op": "work"}]}]})");
  workload["simulation"]["nodes_per_host"] = 4;
  workload["simulation"]["faults"] = {
      {{"kind", "pause"}, {"node", 3}, {"at_us", 3e5}, {"us", 1e7}}};
  for (int step = 100; step < 1500; step += 4) {
    workload["delays"].push_back(delay("work", step / 4 % 2, step, 3'000));
  }
  Trial trial(workload);
  trial.run_until({6 * kSecond});
  EXPECT_EQ(trial.records().size(), 1500U);
}

// Node 4 leads its host, so questions to the other nodes that write pass through it.
TEST_P(Peers, BehindAPausedRelayLeaveNoNodeWithADelayOfAll) {
  Json workload = calm(R"({"nodes": 8, "steps": 230, "groups": {"a": [0, 3], "writers": [3, 7]},
    "workers": 2, "barriers": {"step": "a"}, "ops": [
    {"name": "write", "on": "writers", "us": 5000, "after": [{"op": "write", "lag": 1}]},
    {"name": "end", "on": "a", "us": 10, "arrive": "step",
     "after": [{"op": "write", "node": 3}, {"barrier": "step", "lag": 1}]}]})");
  workload["simulation"]["nodes_per_host"] = 4;
  workload["simulation"]["faults"] = {
      {{"kind", "pause"}, {"node", 4}, {"at_us", 1.15e6}, {"us", 1e6}}};
  delay_all(workload, "write", {3, 7}, kSettled, 100'000);
  delay_all(workload, "write", {3, 7}, kSettled + 5, 100'000);
  Trial trial(workload);
  expect_sound(trial);
  for (const std::uint64_t step : {kSettled, kSettled + 5})
    EXPECT_TRUE(blames(trial.records().at(step), CauseKind::unknown, 3, "write"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Peers, seeds(1));

class PeersOfAProgram : public Program {};

TEST_P(PeersOfAProgram, JudgeTheOwnThreadToo) {
  const std::vector<Barrier> barriers = start_all();
  const std::uint32_t culprit = pick(0, kNodes - 1);
  for (std::uint64_t step = 0; step <= 60; ++step) {
    if (step == 60) pass(200 * kMilli);
    std::vector<Event> triggers;
    for (std::uint32_t turn = 1; turn <= kNodes; ++turn) {
      const std::uint32_t node = (culprit + turn) % kNodes;
      if (node == culprit && step == 0) pass(200 * kMilli);
      barriers[node].arrive(step, spend(node, "work", {}, kMilli));
      triggers.push_back(barriers[node].triggered(step));
    }
    poll(triggers);
  }
  run_to_the_end();
  const std::vector<Record>& records = ledger_.log("step").records;
  EXPECT_TRUE(blames(records.at(0), CauseKind::op, culprit, "(main)"));
  EXPECT_FALSE(records.at(1).cause) << describe(records.at(1));
  EXPECT_TRUE(has_scope(records.at(60), CauseScope::all, "(main)"));
}

TEST_P(PeersOfAProgram, AreFoundWhereFewAndScatteredNodesRunTheOp) {
  const std::vector<Barrier> barriers = start_all();
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    Event go;
    for (std::uint64_t step = 0; step <= 30; ++step) {
      const bool slow = step == 30 || (step == 0 && node == 3);
      if (node == 3 || node == 7 || node == 13)
        go = spend(node, "write", go, (slow ? 90 : 5) * kMilli);
      barriers[node].arrive(step, go);
      go = barriers[node].triggered(step);
    }
  }
  run_to_the_end();
  const std::vector<Record>& records = ledger_.log("step").records;
  EXPECT_TRUE(blames(records.at(0), CauseKind::op, 3, "write"));
  EXPECT_TRUE(has_scope(records.at(30), CauseScope::all, "write"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PeersOfAProgram, seeds(1));

}  // namespace
}  // namespace lastin::oracle
