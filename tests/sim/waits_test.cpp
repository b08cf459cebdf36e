// Every wait on the path has a link, and one that is beside the path has none.
#include "program.h"

namespace lastin::oracle {
namespace {

void add_fault(Json& workload, std::string_view kind, std::uint32_t node, double at_us, double us) {
  workload["simulation"]["faults"].push_back(
      {{"kind", kind}, {"node", node}, {"at_us", at_us}, {"us", us}});
}

const Record& slowest_of(std::span<const Record> records) {
  return *std::ranges::max_element(records, {}, &Record::duration_ns);
}

Nanos charged_ns(const Record& record, auto is_counted) {
  Nanos sum_ns = 0;
  record.each_cause(
      [&](const Cause& cause) { sum_ns += is_counted(cause) ? cause.excess_ns() : 0; });
  return sum_ns;
}

Nanos on_node_ns(const Record& record, std::uint32_t node) {
  return charged_ns(record, [&](const Cause& cause) {
    return cause.charged_to_node() && raw(cause.node) == node;
  });
}

Nanos on_nodes_ns(const Record& record) {
  return charged_ns(record, [](const Cause& cause) { return cause.charged_to_node(); });
}

class Waits : public Scenario {
 protected:
  static Json lockstep(std::uint32_t nodes, std::uint64_t steps) {
    Json workload = calm(R"({"nodes": 4, "barriers": {"step": "all"}, "ops": [
      {"name": "work", "us": 5000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}],
       "arrive": "step"}]})");
    workload["nodes"] = nodes;
    workload["steps"] = steps;
    return workload;
  }
  // A fault changes nothing before it strikes.
  static double trigger_us(const Json& workload, std::uint64_t generation,
                           const TrialOptions& options = {}) {
    Trial rehearsal(workload, options);
    rehearsal.finish();
    return static_cast<double>(rehearsal.last_ready_ns("step", generation)) / kMicro;
  }
};

// The ocean's chains pass the air's nodes and barrier. Node 0 is above them all in the world tree.
TEST_P(Waits, OfALostNodeThatNoChainPassesCostNoRecord) {
  for (const bool coupled : {false, true}) {
    Json workload =
        calm(R"({"nodes": 24, "steps": 2000, "groups": {"ocean": [1, 15], "air": [16, 23]},
      "barriers": {"step": "ocean", "air": "air"}, "ops": [
      {"name": "advect", "on": "ocean", "us": 2000, "jitter_us": 500, "arrive": "step",
       "after": [{"barrier": "step", "lag": 1}]},
      {"name": "blow", "on": "air", "us": 5000, "jitter_us": 500, "arrive": "air",
       "after": [{"barrier": "air", "lag": 1}]}]})");
    if (coupled) workload["ops"][0]["after"].push_back({{"op", "blow"}, {"node", pick(16, 23)}});
    workload["delays"] = {delay("advect", pick(1, 15), 900, 50'000)};
    add_fault(workload, "pause", 0, 1.5e6, 60e6);
    Trial trial(workload, {.settings = {.node_timeout_ns = 4 * kSecond}});
    EXPECT_THAT(trial.finish().complaints, testing::IsEmpty());
    EXPECT_LE(trial.ledger().log("step").dropped.size(), 10) << coupled;
    ASSERT_GT(trial.records().size(), 900) << coupled;
    EXPECT_TRUE(blames(trial.records()[900], CauseKind::op, pick(1, 15), "advect"));
  }
}

// Node 3's arrival passes nodes 2, 1 and 0, which come back one after the other.
TEST_P(Waits, AtSeveralPausedCombinersAreEachCharged) {
  const TrialOptions line{.settings = {.fan_in = 1}};
  Json workload = lockstep(4, 240);
  workload["simulation"]["nodes_per_host"] = 4;
  workload["delays"] = {delay("work", 3, kSettled, 500)};
  const double at_us = trigger_us(workload, kSettled, line) - 200;
  for (const std::uint32_t node : {0, 1, 2})
    add_fault(workload, "pause", node, at_us, (3 - node) * 1e6);
  Trial trial(workload, line);
  expect_sound(trial);
  const Record& record = slowest_of(trial.records());
  for (const std::uint32_t node : {0, 1, 2})
    EXPECT_NEAR(on_node_ns(record, node), kSecond, 5 * kMilli) << describe(record);
}

TEST_P(Waits, ThatACutHidesAreNoCauseAfterAnotherBarrier) {
  Json workload =
      calm(R"({"nodes": 4, "steps": 240, "barriers": {"step": "all", "sum": "all"}, "ops": [
    {"name": "work", "us": 5000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}], "arrive": "sum"},
    {"name": "end", "us": 1000, "after": [{"barrier": "sum"}], "arrive": "step"}]})");
  const double at_us = trigger_us(workload, kSettled - 1) + 2'000;
  workload["delays"] = {delay("work", pick(0, 2), kSettled, 1e6)};
  add_fault(workload, "cut", 3, at_us, 1.5e6);
  Trial trial(workload, {.settings = {.fan_in = 4}});
  expect_sound(trial);
  const Record& record = slowest_of(trial.records());
  ASSERT_TRUE(blames(record, CauseKind::message, 3));
  EXPECT_THAT(record.other_causes, testing::IsEmpty());
}

// One of these cuts falls between the walk and the questions.
TEST_P(Waits, ForPeersThatAreCutOffLastAsLongAsTheBarriers) {
  Json calm_run = calm(R"({"nodes": 4, "steps": 230, "barriers": {"step": "all"}, "ops": [
    {"name": "work", "us": 5000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
  calm_run["delays"] = {delay("work", 2, kSettled, 40'000)};
  const TrialOptions far{.link_ns = 500 * kMicro};
  const double triggered_us = trigger_us(calm_run, kSettled, far);
  for (double after_us = 39'000; after_us < 48'000; after_us += 300) {
    Json workload = calm_run;
    add_fault(workload, "cut", 0, triggered_us + after_us, 2e6);
    Trial trial(workload, far);
    trial.finish();
    EXPECT_TRUE(blames(trial.records().at(kSettled), CauseKind::op, 2, "work")) << after_us;
  }
}

TEST_P(Waits, OfTheWholeRunAreNoNodesInABarrierWhoseChainIsFolded) {
  Json workload = calm(R"({"nodes": 4, "steps": 3001, "groups": {"solver": [0, 0]},
    "barriers": {"step": "all", "restart": "all"}, "ops": [
    {"name": "solve", "on": "solver", "us": 2000, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "advect", "us": 20, "after": [{"op": "solve", "node": 0}], "arrive": "step"},
    {"name": "write", "every": 3000, "us": 100, "after": [{"op": "advect"}], "arrive": "restart"}]})");
  workload["simulation"]["ring_ops"] = 1024;
  const double at_us = trigger_us(workload, 700) + 1'000;
  for (std::uint32_t node = 0; node < 4; ++node) add_fault(workload, "pause", node, at_us, 2e6);
  Trial trial(workload);
  expect_sound(trial);
  const Record& record = trial.ledger().log("restart").records.at(1);
  ASSERT_TRUE(record.cause && record.chains[0].fold) << describe(record);
  EXPECT_LT(on_nodes_ns(record), 10 * kMilli) << describe(record);
}

TEST_P(Waits, OfTheWholeRunFor300MsAreNoNodes) {
  Json workload = lockstep(4, 600);
  workload["ops"][0]["jitter_us"] = 10'000;
  for (std::uint32_t stop = 0; stop < 8; ++stop) {
    for (std::uint32_t node = 0; node < 4; ++node)
      add_fault(workload, "pause", node, 1e6 + stop * 827'300 + pick(0, 200'000), 300'000);
  }
  Trial trial(workload);
  expect_sound(trial);
  for (const Record& record : trial.records())
    EXPECT_LT(on_nodes_ns(record), 20 * kMilli) << describe(record);
}

// The node has arrived. The others stop later, and all go on together.
TEST_P(Waits, OfAStoppedNodeAreItsOwnOnlyUntilAllHaveStopped) {
  for (const double alone_us : {1e6, 3e6}) {
    Json workload = lockstep(8, 240);
    const std::uint32_t first = pick(0, 6);
    workload["delays"] = {delay("work", 7, kSettled, 500)};
    const double at_us = trigger_us(workload, kSettled) - 200;
    for (std::uint32_t node = 0; node < 8; ++node) {
      const double later_us = node == first ? 0 : alone_us;
      add_fault(workload, "pause", node, at_us + later_us, 4e6 - later_us);
    }
    Trial trial(workload);
    expect_sound(trial);
    const Record& record = slowest_of(trial.records());
    EXPECT_NEAR(on_node_ns(record, first), alone_us * kMicro, 350 * kMilli) << describe(record);
    EXPECT_NEAR(charged_ns(record, [](const Cause&) { return true; }), 4 * kSecond, 10 * kMilli);
  }
}

TEST_P(Waits, BehindOccasionalOpsInARowAreTheirs) {
  Json workload = lockstep(4, 210);
  workload["groups"]["writer"] = {pick(0, 3), pick(0, 3)};
  for (const char* name : {"write_salt", "write_heat"}) {
    workload["ops"].insert(workload["ops"].begin(),
                           Json{{"name", name},
                                {"on", "writer"},
                                {"every", 20},
                                {"us", 30'000},
                                {"after", {{{"barrier", "step"}, {"lag", 1}}}}});
  }
  Trial trial(workload);
  expect_sound(trial);
  for (std::uint64_t step = 20; step < 210; step += 20) {
    const Record& record = trial.records().at(step);
    EXPECT_NEAR(on_node_ns(record, pick(0, 3)), 60 * kMilli, kMilli) << describe(record);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Waits, seeds(4));

// A graph from its seed, in which each barrier is judged.
class GeneratedGraph : public Scenario {
 protected:
  GeneratedGraph()
      : workload_(
            random_graph(GetParam(), static_cast<std::uint32_t>(3 + random_.up_to(13)), 120)) {
    add_calm_conditions(workload_);
    Trial rehearsal(workload_, {.settings = {.profile = false}});
    rehearsal.finish();
    const auto time_ns = static_cast<double>(rehearsal.last_ready_ns("step", 110));
    at_us_ = time_ns / kMicro * (0.7 + 0.3 * random_.unit());
  }

  sim::Random random_ = sim::Random(GetParam()).fork("stop");
  Json workload_;
  double at_us_ = 0;  // Late in the run.
};

TEST_P(GeneratedGraph, ThatIsStoppedWholeChargesNoNode) {
  const Nanos length_us = 300'000 + random_.up_to(1'500'000);
  for (std::uint32_t node = 0; node < workload_["nodes"]; ++node)
    add_fault(workload_, "pause", node, at_us_, static_cast<double>(length_us));
  SCOPED_TRACE(workload_.dump());
  Trial trial(workload_);
  expect_sound(trial);
  for (const auto& [id, log] : trial.ledger().logs) {
    for (const Record& record : log.records)
      EXPECT_LT(on_nodes_ns(record), length_us * kMicro / 10)
          << log.info.name << ": " << describe(record);
  }
}

TEST_P(GeneratedGraph, WithAPausedNodeChargesItAndNoOther) {
  const Nanos length_us = 300'000 + random_.up_to(1'500'000);
  const auto paused = static_cast<std::uint32_t>(random_.up_to(workload_["nodes"].get<int>() - 1));
  add_fault(workload_, "pause", paused, at_us_, static_cast<double>(length_us));
  SCOPED_TRACE(workload_.dump());
  Trial trial(workload_);
  expect_sound(trial);
  Nanos sum_ns = 0;
  for (const Record& record : trial.records()) {
    sum_ns += on_node_ns(record, paused);
    EXPECT_LT(on_nodes_ns(record) - on_node_ns(record, paused), length_us * kMicro / 10)
        << describe(record);
  }
  EXPECT_LT(std::abs(sum_ns - length_us * kMicro), length_us * kMicro / 5)
      << describe(slowest_of(trial.records()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedGraph, seeds(24));

class OccasionalOps : public Program {};

TEST_P(OccasionalOps, OfOneNameInARowAreAllTheCause) {
  const std::vector<Barrier> barriers = start_all();
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    Event go;
    for (std::uint64_t step = 0; step <= 60; go = barriers[node].triggered(step++)) {
      for (int field = 0; node == 3 && step > 0 && step % 20 == 0 && field < 3; ++field)
        spend(node, "write", go, 20 * kMilli);
      barriers[node].arrive(step, spend(node, "advect", go, 10 * kMilli));
    }
  }
  run_to_the_end();
  for (const std::uint64_t step : {20, 40, 60}) {
    const Record& record = ledger_.log("step").records.at(step);
    EXPECT_TRUE(blames(record, CauseKind::op, 3, "write"));
    EXPECT_NEAR(on_node_ns(record, 3), 60 * kMilli, kMilli);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OccasionalOps, seeds(2));

class Futures : public Program {};

// Node 2's thread waits for an op by means of its own, and keeps no event of it.
TEST_P(Futures, LeadToWhatMadeTheirOpLate) {
  const Barrier step = runtimes_[2].barrier("alone", {.members = {{2, 2}}});
  start_all();
  for (std::uint64_t n = 0; n <= 40; ++n) {
    spend(1, "compute", {}, (n == 40 ? 205 : 5) * kMilli, [this] { runtimes_[1].send(2, 0); });
    bool done = false;
    spend(2, "edge", runtimes_[2].receive(1, 0), 40 * kMicro, [&] { done = true; });
    while (!done) pass(5 * kMicro);
    pass((GetParam() % 2 == 0 ? 30 : 100) * kMicro);
    step.arrive(n);
    pass(50 * kMicro);
    runtimes_[2].wait(step.triggered(n));
  }
  run_to_the_end();
  EXPECT_TRUE(blames(ledger_.log("alone").records.at(40), CauseKind::op, 1, "compute"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Futures, seeds(2));

// Node 2 is stopped for 1.5 s.
class PausedNode : public Program {
 protected:
  explicit PausedNode(bool drops = false) : Program(paused(drops)) {}

  static sim::SimTime stopped() { return {kSecond + pick(0, 200) * kMilli}; }
  static sim::SimulationConfig paused(bool drops) {
    sim::SimulationConfig chosen = config();
    sim::Fault fault{.node = NodeId{2}, .from = stopped(), .until = stopped() + 1'500 * kMilli};
    chosen.conditions.faults = {fault};
    fault.kind = sim::FaultKind::cut;
    if (drops) chosen.conditions.faults.push_back(fault);
    return chosen;
  }
};

TEST_P(PausedNode, ThatHoldsItsSenderBackIsTheCause) {
  const Barrier shipped = runtimes_[1].barrier("shipped", {.members = {{1, 1}}});
  start_all();
  simulation_.run_until(stopped() - 700 * kMilli);
  const std::vector<std::byte> block(1 << 20);
  Event go;
  for (std::uint64_t step = 0; step < 80; ++step) {
    spend(2, "write", runtimes_[2].receive(1, step), kMilli);
    shipped.arrive(
        step, spend(1, "ship", go, 20 * kMilli, [&, step] { runtimes_[1].send(2, step, block); }));
    go = shipped.triggered(step);
  }
  run_to_the_end();
  const Record& record = slowest_of(std::span(ledger_.log("shipped").records).subspan(1));
  EXPECT_GT(on_node_ns(record, 2), record.duration_ns * 9 / 10) << describe(record);
  EXPECT_LT(on_node_ns(record, 2), 1'550 * kMilli);
}

TEST_P(PausedNode, ThatHearsOfTheStartLateIsTheFirstStepsCause) {
  std::vector<Barrier> barriers;
  for (Runtime& runtime : runtimes_) barriers.push_back(runtime.barrier("step"));
  for (std::uint32_t node = 1; node < kNodes; ++node)
    step_through(node, barriers[node], runtimes_[node].start(), 0, 3, 10 * kMilli);
  simulation_.run_until(stopped() + 100 * kMilli);
  step_through(0, barriers[0], runtimes_[0].start(), 0, 3, 10 * kMilli);
  run_to_the_end();
  const Record& record = ledger_.log("step").records.at(0);
  EXPECT_NEAR(on_node_ns(record, 2), 1'400 * kMilli, 5 * kMilli) << describe(record);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PausedNode, seeds(4));

// Two nodes exchange 4 MB in each step, and node 1 is stopped at some point of one.
class PausedInAnExchange : public Program {
 protected:
  PausedInAnExchange() : Program(paused()) {}

  static sim::SimulationConfig paused() {
    sim::SimulationConfig chosen = sim::configure(
        parse_workload(R"({"nodes": 20, "steps": 1, "ops": [{"name": "x", "us": 1}]})"), {},
        20 * kMicro);
    const sim::SimTime from{100 * kMilli + static_cast<Nanos>(GetParam()) * 200 * kMicro};
    chosen.conditions.faults = {{.kind = sim::FaultKind::pause,
                                 .node = NodeId{1},
                                 .from = from,
                                 .until = from + 250 * kMilli}};
    return chosen;
  }
};

TEST_P(PausedInAnExchange, IsNotExcusedByTheNodeThatWaitedForIt) {
  const std::array pair{runtimes_[0].barrier("pair", {.members = {{0, 1}}}),
                        runtimes_[1].barrier("pair", {.members = {{0, 1}}})};
  start_all();
  simulation_.run_until({});
  const std::vector<std::byte> field(4'000'000);
  for (const std::uint32_t node : {0, 1}) {
    Event go;
    for (std::uint64_t step = 0; step < 50; go = pair[node].triggered(step++)) {
      const Event worked = spend(node, "work", go, 500 * kMicro,
                                 [&, node, step] { runtimes_[node].send(1 - node, step, field); });
      const Event both = runtimes_[node].merge({worked, runtimes_[node].receive(1 - node, step)});
      pair[node].arrive(step, spend(node, "exchange", both, 500 * kMicro));
    }
  }
  run_to_the_end();
  const Record& record = slowest_of(std::span(ledger_.log("pair").records).subspan(1));
  EXPECT_NEAR(on_node_ns(record, 1), 250 * kMilli, 10 * kMilli) << describe(record);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PausedInAnExchange, seeds(12));

// As with a full socket, nothing that is sent to it meanwhile is kept.
class PausedAndFull : public PausedNode {
 protected:
  PausedAndFull() : PausedNode(true) {}
};

TEST_P(PausedAndFull, IsTheCauseAndItsSenderIsNot) {
  const Barrier step = runtimes_[2].barrier("alone", {.members = {{2, 2}}});
  start_all();
  step.arrive(0, spend(2, "gather", runtimes_[2].receive(1, 0), 0));
  spend(1, "ship", {}, stopped() - simulation_.now() + 10 * kMilli,
        [&] { runtimes_[1].send(2, 0); });
  run_to_the_end();
  const Record& record = ledger_.log("alone").records.at(0);
  EXPECT_GT(on_node_ns(record, 2), 1'450 * kMilli) << describe(record);
  EXPECT_EQ(on_node_ns(record, 1), 0) << describe(record);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PausedAndFull, seeds(4));

}  // namespace
}  // namespace lastin::oracle
