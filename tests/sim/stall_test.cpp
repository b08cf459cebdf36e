// Stalled relays, slow links, and nodes that are paused, cut off or killed.
#include "scenario.h"

namespace lastin::oracle {
namespace {

using testing::HasSubstr;

enum class Place : std::uint8_t { leaf, combiner, root };

class Stalls : public Scenario {
 protected:
  // Nodes 50 to 63 are always a millisecond behind the rest.
  static Json model() {
    Json workload = calm(R"({"nodes": 64, "steps": 240, "barriers": {"step": "all"},
      "groups": {"early": [0, 49], "late": [50, 63]}, "ops": [
      {"name": "quick", "on": "early", "us": 5000, "jitter_us": 50,
       "after": [{"barrier": "step", "lag": 1}], "arrive": "step"},
      {"name": "slow", "on": "late", "us": 6000, "jitter_us": 50,
       "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
    workload["simulation"]["nodes_per_host"] = 8;
    return workload;
  }
  // Each host's first node combines that host.
  static std::uint32_t node_at(Place place) {
    return place == Place::root ? 0 : 8 * pick(1, 5) + (place == Place::leaf ? 3 : 0);
  }

  // When the node arrives in generation kSettled. A fault changes nothing before it strikes.
  static double arrival_us(const Json& workload, std::uint32_t node,
                           const TrialOptions& options = {}) {
    Trial rehearsal(workload, options);
    rehearsal.finish();
    return static_cast<double>(rehearsal.history().arrival(0, kSettled, node)->end_ns) / kMicro;
  }

  static Json with(Json workload, const Json& fault) {
    workload["simulation"]["faults"].push_back(fault);
    return workload;
  }
  static Json fault(std::string_view kind, std::uint32_t node, double at_us, double us) {
    return {{"kind", kind}, {"node", node}, {"at_us", at_us}, {"us", us}};
  }

  // Expects exactly one slow generation, which is `generation` if that is given, and returns it.
  static Record slow_record(Trial& trial, std::optional<std::uint64_t> generation = {}) {
    expect_sound(trial);
    const Record& slowest = *std::ranges::max_element(trial.records(), {}, &Record::duration_ns);
    EXPECT_EQ(raw(slowest.generation), generation.value_or(raw(slowest.generation)));
    for (const Record& record : trial.records()) {
      EXPECT_TRUE(&record == &slowest || !record.cause) << describe(record);
    }
    return slowest;
  }
};

TEST_P(Stalls, ACombinerStoppedBeforeItForwardsIsARelayCause) {
  for (const Place place : {Place::combiner, Place::root}) {
    const std::uint32_t node = node_at(place);
    Json workload = model();
    workload["delays"] = {delay("quick", node + 1, kSettled, 300)};
    Trial trial(with(workload, fault("pause", node, arrival_us(workload, node) + 1, 20'000)));
    const Record record = slow_record(trial, kSettled);
    ASSERT_TRUE(blames(record, CauseKind::relay, node));
    EXPECT_NEAR(record.cause.value().excess_ns(), 19.5e6, 0.7e6);
    EXPECT_EQ(raw(record.waited_on.value().held_by), node);
  }
}

TEST_P(Stalls, ACombinerStoppedAfterItForwardsIsTheNextGenerationsRelayCause) {
  const std::uint32_t node = node_at(Place::combiner);
  // With each host straight under the root, no late node is below this one to hold it back.
  const TrialOptions flat{.settings = {.fan_in = 8}};
  Trial trial(with(model(), fault("pause", node, arrival_us(model(), node, flat) + 400, 20'000)),
              flat);
  EXPECT_TRUE(blames(slow_record(trial, kSettled + 1), CauseKind::relay, node));
}

TEST_P(Stalls, ASlowTreeEdgeIsAMessageCauseEitherWay) {
  const std::uint32_t child = node_at(Place::leaf);
  const std::uint32_t parent = node_at(Place::combiner);
  const double at_us = arrival_us(model(), child) - 100;
  for (const auto& [from, to] : {std::pair{child, parent}, {parent, child}}) {
    Json slow = fault("slow", from, at_us, 2'000);
    slow["peer"] = to;
    slow["extra_us"] = 8'000;
    Trial trial(with(model(), slow));
    const Record record = slow_record(trial, from == child ? kSettled : kSettled + 1);
    ASSERT_TRUE(record.cause && record.cause->kind == CauseKind::message) << describe(record);
    EXPECT_THAT((std::array{raw(record.cause->node), raw(record.cause->peer)}),
                testing::UnorderedElementsAre(from, to));
  }
}

TEST_P(Stalls, ASlowHaloMessageIsAMessageCause) {
  const Json workload = calm(R"({"nodes": 24, "steps": 240, "barriers": {"step": "all"}, "ops": [
    {"name": "advect", "us": 5000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "halo", "us": 500, "jitter_us": 20, "arrive": "step",
     "after": [{"op": "advect"}, {"op": "advect", "offset": -3}]}]})");
  const std::uint32_t from = pick(1, 20);
  Json slow = fault("slow", from, arrival_us(workload, from) - 1'000, 900);
  slow["peer"] = from + 3;
  slow["extra_us"] = 8'000;
  Trial trial(with(workload, slow));
  const Record record = slow_record(trial, kSettled);
  ASSERT_TRUE(record.cause && record.cause->kind == CauseKind::message) << describe(record);
  EXPECT_THAT((std::array{raw(record.cause->node), raw(record.cause->peer)}),
              testing::UnorderedElementsAre(from, from + 3));
}

// What it has stamped leaves only when it runs again, or else the link holds that while it runs.
TEST_P(Stalls, ASenderPausedAsItSendsToAnotherHostIsChargedAndOneBehindASlowLinkIsNot) {
  Json workload = calm(R"({"nodes": 8, "steps": 400, "barriers": {"step": "all"}, "ops": [
    {"name": "advect", "us": 5000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "halo", "us": 2000, "jitter_us": 20, "arrive": "step",
     "after": [{"op": "advect"}, {"op": "advect", "offset": -3}]}]})");
  workload["simulation"]["nodes_per_host"] = 1;
  const std::uint32_t leaf = pick(1, 7);
  const double arrival = arrival_us(workload, leaf);
  // Mail, an arrival and a trigger.
  for (const auto& [node, at_us] :
       {std::pair{leaf, arrival - 2'500}, {leaf, arrival - 500}, {0U, arrival - 500}}) {
    for (const bool paused : {true, false}) {
      SCOPED_TRACE(testing::Message() << node << " at " << at_us << (paused ? ", paused" : ""));
      Json held = fault("slow", node, at_us, paused ? 1'000 : 3e6);
      held["extra_us"] = 3e6;
      // A pause just after the slow message is no reason for that.
      const Json pause = fault("pause", node, at_us + (paused ? 1'000 : 3.02e6), 3e6);
      Trial trial(with(with(workload, held), pause));
      EXPECT_THAT(trial.finish().complaints, testing::IsEmpty());
      const auto slow = std::ranges::find_if(
          trial.records(), [](const Record& record) { return record.duration_ns > kSecond; });
      ASSERT_TRUE(slow != trial.records().end() && slow->cause);
      EXPECT_EQ(slow->cause->kind, CauseKind::message) << describe(*slow);
      EXPECT_EQ(raw(slow->cause->node), node) << describe(*slow);
      EXPECT_EQ(slow->cause->charged_to_node(), paused) << describe(*slow);
    }
  }
}

TEST_P(Stalls, APauseThatTwoBranchesLeadToIsTheCauseOfOneGeneration) {
  const Json workload = calm(R"({"nodes": 4, "workers": 2, "steps": 240,
    "barriers": {"step": "all"}, "ops": [
    {"name": "read", "us": 4000, "jitter_us": 20, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "unpack", "us": 500, "jitter_us": 5, "after": [{"op": "read"}]},
    {"name": "solve", "us": 6000, "jitter_us": 50, "arrive": "step",
     "after": [{"barrier": "step", "lag": 1}, {"op": "unpack", "lag": 1}]}]})");
  const std::uint32_t node = pick(0, 3);
  Trial trial(with(workload, fault("pause", node, arrival_us(workload, node) - 4'000, 3e6)));
  EXPECT_TRUE(blames(slow_record(trial, kSettled), CauseKind::op, node, "solve"));
}

TEST_P(Stalls, AStopOfTheWholeRunIsChargedToNoNode) {
  const Json workload = calm(R"({"nodes": 12, "steps": 240, "barriers": {"step": "all"}, "ops": [
    {"name": "advect", "us": 3000, "jitter_us": 2000, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "mix", "us": 3000, "jitter_us": 2000, "after": [{"op": "advect"}], "arrive": "step"}]})");
  const double arrival = arrival_us(workload, 0);
  for (int offset_us = -6'000; offset_us <= 2'000; offset_us += 1'000) {
    Json stopped = workload;
    for (std::uint32_t node = 0; node < 12; ++node) {
      stopped = with(stopped, fault("pause", node, arrival + offset_us, 1e6));
    }
    Trial trial(stopped);
    expect_sound(trial);
    const Record& record = *std::ranges::max_element(trial.records(), {}, &Record::duration_ns);
    ASSERT_TRUE(record.cause) << describe(record);
    EXPECT_EQ(record.cause->scope, CauseScope::all) << describe(record);
  }
}

TEST_P(Stalls, ANodeAwayFor30SecondsIsNamedMeanwhileAndBlamedAfter) {
  for (const char* kind : {"pause", "cut"}) {
    for (const Place place : {Place::leaf, Place::combiner, Place::root}) {
      const std::uint32_t node = node_at(place);
      SCOPED_TRACE(testing::Message() << kind << " of node " << node);
      const Nanos at_ns = 1'300 * kMilli + pick(0, 6'000) * kMicro;
      Json workload = model();
      workload["steps"] = 400;
      Trial trial(with(workload, fault(kind, node, static_cast<double>(at_ns) / kMicro, 30e6)));
      // A root that is away cannot report, which is what the collectors then tell.
      for (const Nanos since_ns : {1'500 * kMilli, 29 * kSecond}) {
        trial.run_until({at_ns + since_ns});
        if (place == Place::root) continue;
        EXPECT_TRUE(trial.ledger().log("step").missing.contains(NodeId{node}));
        EXPECT_LE(trial.ledger().log("step").missing.size(), place == Place::leaf ? 1U : 8U);
        EXPECT_EQ(trial.ledger().silence.stopped().to_string(), std::to_string(node));
      }
      const Record record = slow_record(trial);
      ASSERT_TRUE(record.cause) << describe(record);
      // A cut is a slow message, and the node is one of its ends.
      const bool cut = kind == std::string("cut");
      EXPECT_TRUE(!cut || record.cause->kind == CauseKind::message) << describe(record);
      EXPECT_TRUE(raw(record.cause->node) == node || (cut && raw(record.cause->peer) == node))
          << describe(record);
      EXPECT_NEAR(record.cause->excess_ns(), 30e9, 1e9);
      EXPECT_TRUE(trial.ledger().log("step").missing.empty());
      EXPECT_TRUE(trial.ledger().silence.empty());
    }
  }
}

TEST_P(Stalls, EverySurvivorOfADeathIsToldWhoDied) {
  for (const char* kind : {"kill", "vanish"}) {
    for (const Place place : {Place::leaf, Place::combiner, Place::root}) {
      const std::uint32_t dead = node_at(place);
      SCOPED_TRACE(testing::Message() << kind << " of node " << dead);
      const double at_us = arrival_us(model(), 63) + pick(0, 300) - 100;
      Trial trial(with(model(), {{"kind", kind}, {"node", dead}, {"at_us", at_us}}),
                  {.settings = {.node_timeout_ns = 5 * kSecond}});
      EXPECT_THAT(trial.finish().complaints, testing::IsEmpty());
      EXPECT_LT(trial.simulation().now().ns, (kind == std::string("kill") ? 5 : 11) * kSecond);
      for (std::uint32_t node = 0; node < 64; ++node) {
        const auto& failure = trial.simulation().machine(NodeId{node})->failure();
        if (node == dead) continue;
        ASSERT_TRUE(failure) << "node " << node;
        ASSERT_EQ(failure->nodes.to_string(), std::to_string(dead))
            << "node " << node << " says: " << failure->sentence();
        ASSERT_THAT(failure->sentence(), HasSubstr("node " + std::to_string(dead)));
      }
      const Ledger::Log& log = trial.ledger().log("step");
      EXPECT_GE(log.records.size(), kSettled - 20);
      if (place == Place::root) continue;
      EXPECT_THAT(log.closed.value(), HasSubstr("node " + std::to_string(dead)));
      // Node 0 began the next step, so that generation had triggered.
      std::uint64_t triggered = 0;
      while (trial.history().find(0, 0, triggered + 1) != nullptr) ++triggered;
      EXPECT_EQ(log.count(), triggered);
      for (const auto& [generation, reason] : log.dropped) {
        EXPECT_THAT(reason, HasSubstr("node " + std::to_string(dead)));
      }
    }
  }
}

// The walks of the steps before it wait for the dead node.
TEST_P(Stalls, ADelayJustBeforeADeathKeepsItsCause) {
  Json workload = model();
  workload["ops"][1]["on"] = "last";
  workload["groups"] = {{"early", {0, 62}}, {"last", {63, 63}}};
  const std::uint32_t late = pick(1, 55);
  workload["delays"] = {delay("quick", late, kSettled, 8'000)};
  const double triggered_us = arrival_us(workload, late);
  std::size_t behind_a_drop = 0;
  for (double after_us = 500; after_us < 40'000; after_us += 4'000) {
    SCOPED_TRACE(after_us);
    Trial trial(
        with(workload, {{"kind", "kill"}, {"node", 63}, {"at_us", triggered_us + after_us}}),
        {.settings = {.node_timeout_ns = 5 * kSecond}});
    EXPECT_THAT(trial.finish().complaints, testing::IsEmpty());
    const Ledger::Log& log = trial.ledger().log("step");
    const auto record = std::ranges::find(log.records, Generation{kSettled}, &Record::generation);
    if (record == log.records.end()) continue;
    EXPECT_TRUE(blames(*record, CauseKind::op, late, "quick"));
    behind_a_drop += log.dropped.contains(Generation{kSettled - 1}) ? 1 : 0;
  }
  EXPECT_GT(behind_a_drop, 0U);
}

TEST_P(Stalls, ANodeCutOffEvenFromItsOwnHostAccusesNobody) {
  Trial trial(with(model(), fault("cut", 0, arrival_us(model(), 63) + pick(0, 6'000), 30e6)),
              {.settings = {.node_timeout_ns = 5 * kSecond}});
  EXPECT_THAT(trial.finish().complaints, testing::IsEmpty());
  for (std::uint32_t node = 0; node < 64; ++node) {
    const auto& failure = trial.simulation().machine(NodeId{node})->failure();
    ASSERT_TRUE(failure) << "node " << node;
    ASSERT_EQ(failure->nodes.to_string(), node == 0 ? "" : "0")
        << "node " << node << " says: " << failure->sentence();
  }
  EXPECT_THAT(trial.ledger().log("step").closed.value(),
              testing::StartsWith("contact was lost for 5 s: host sim0 (node 0) could not reach"));
}

TEST_P(Stalls, ARunEndsCleanlyOnALossyNetwork) {
  Json workload = model();
  workload["steps"] = 3;
  workload["simulation"]["links"]["loss_percent"] = 40;
  Trial trial(workload);
  expect_sound(trial);
}

TEST_P(Stalls, OneDatagramLostInAThousandCostsUnderFivePercent) {
  const auto mean_step_ns = [](double loss_percent) {
    Json workload = calm(R"({"nodes": 32, "steps": 1500, "barriers": {"step": "all"}, "ops": [
      {"name": "work", "us": 3000, "jitter_us": 100, "after": [{"barrier": "step", "lag": 1}],
       "arrive": "step"}]})");
    workload["simulation"]["links"]["loss_percent"] = loss_percent;
    Trial trial(workload);
    expect_sound(trial);
    return static_cast<double>(trial.outcome().times.mean_ns);
  };
  EXPECT_LT(mean_step_ns(0.1), 1.05 * mean_step_ns(0));
}

TEST_P(Stalls, ARunThatCalledFinishAtItsStartIsSeldomAskedIfItIsDone) {
  Trial trial(model(), {.settings = {.profile = false}});
  trial.finish();
  // A leaf gets a trigger in each of 240 steps, which take 1.5 s.
  EXPECT_LE(trial.simulation().machine(NodeId{63})->traffic().received, 240 + 60);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Stalls, seeds(2));

}  // namespace
}  // namespace lastin::oracle
