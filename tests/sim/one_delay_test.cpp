// The rule for causes, on random coupled programs. Each runs twice, the second time with one long
// delay, and the true ready times of the two runs tell which barriers that held up.
#include <fmt/format.h>

#include "scenario.h"

namespace lastin::oracle {
namespace {

constexpr std::uint64_t kDelayedStep = 200;

template <typename T>
T one_of(sim::Random& random, std::initializer_list<T> choices) {
  return std::data(choices)[random.up_to(std::ssize(choices) - 1)];
}

// Two components, ops that run on either or on both, and barriers that need not hold any op back.
Json coupled_program(sim::Random& random) {
  const int nodes = one_of(random, {4, 6, 9});
  const std::int64_t border = 1 + random.up_to(nodes - 3);
  Json workload = {{"nodes", nodes},
                   {"steps", kDelayedStep + 100},
                   {"workers", one_of(random, {1, 1, 2, 3})},
                   {"groups", {{"a", {0, border}}, {"b", {border + 1, nodes - 1}}}}};
  const std::int64_t count = 2 + random.up_to(5);
  Json ops;
  for (std::int64_t index = 0; index < count; ++index) {
    Json op = {{"name", fmt::format("op{}", index)},
               {"on", one_of(random, {"all", "all", "a", "b"})},
               {"us", one_of(random, {200, 1'000, 3'000})},
               {"jitter_us", one_of(random, {0, 50})},
               {"every", one_of(random, {1, 1, 1, 2, 5})}};
    if (index == count - 1 || random.chance(30)) {
      op["arrive"] = fmt::format("b{}", index);
      workload["barriers"][op["arrive"].get<std::string>()] = op["on"];
    }
    ops.push_back(op);
  }
  for (std::int64_t index = 0; index < count; ++index) {
    for (std::int64_t waits = 1 + random.up_to(1); waits > 0; --waits) {
      const std::int64_t target = random.up_to(count - 1);
      Json wait = {
          {"lag", target < index ? one_of(random, {0, 0, 1}) : one_of(random, {1, 1, 2, 4})}};
      if (ops[target].contains("arrive") && random.chance(70)) {
        wait["barrier"] = ops[target]["arrive"];
      } else {
        wait["op"] = ops[target]["name"];
        wait["offset"] = random.up_to(2) - 1;
      }
      ops[index]["after"].push_back(wait);
    }
  }
  workload["ops"] = ops;
  return workload;
}

struct Injected {
  std::uint32_t op = 0;
  NodeRange nodes;
  Nanos length_ns = 0;
};

// What the true times allow.
struct Truth {
  Nanos delayed_ns = 0;             // For so long, some node was in its delay.
  std::optional<CauseScope> scope;  // Nodes that run apart may have it at different times.
};

Truth truth_of(const Injected& injected, const History& history) {
  std::vector<Nanos> ends_ns;
  for (std::uint32_t node = injected.nodes.first; node <= injected.nodes.last; ++node) {
    ends_ns.push_back(history.find(node, injected.op, kDelayedStep)->end_ns);
  }
  std::ranges::sort(ends_ns);
  Truth truth{injected.length_ns};
  for (std::size_t i = 1; i < ends_ns.size(); ++i) {
    truth.delayed_ns += std::min(ends_ns[i] - ends_ns[i - 1], injected.length_ns);
  }
  if (ends_ns.size() == 1) {
    truth.scope = CauseScope::node;
  } else if (ends_ns.back() - ends_ns.front() <= injected.length_ns / 10) {
    truth.scope = CauseScope::all;
  }
  return truth;
}

// An op that runs now and then on some nodes is a cause with or without the delay.
bool is_ordinary_run(const Cause& cause, const Injected& injected, const Trial& trial) {
  const Run* run = trial.history().find(cause.node, cause.op_id);
  if (cause.kind != CauseKind::op || cause.typical_ns != 0 || run == nullptr) return false;
  const WorkloadOp& op = trial.workload().ops[run->op];
  // Beside the path it has the number of the op that queued, and the oracle checks its worker.
  if (op.name != cause.op.name()) {
    const auto& ops = trial.workload().ops;
    const auto beside = std::ranges::find(ops, cause.op.name(), &WorkloadOp::name);
    return beside != ops.end() && beside->every > 1 && beside->name != ops[injected.op].name;
  }
  return run->length_ns() <= op.duration_ns + op.jitter_ns;
}

void judge_barrier(const std::string& barrier, const Injected& injected, const Trial& trial,
                   const Trial& without) {
  const Truth truth = truth_of(injected, trial.history());
  const Nanos small_ns = injected.length_ns / 10;
  Nanos held_up_ns = 0;
  Nanos sped_up_ns = 0;
  Nanos charged_ns = 0;
  bool other = false;
  bool wrong_scope = false;
  std::string story;
  for (const Record& record : trial.ledger().log(barrier).records) {
    const std::uint64_t generation = raw(record.generation);
    const Nanos later_ns =
        trial.last_ready_ns(barrier, generation) - without.last_ready_ns(barrier, generation);
    held_up_ns = std::max(held_up_ns, later_ns);
    sped_up_ns = std::max(sped_up_ns, -later_ns);
    record.each_cause([&](const Cause& cause) {
      if (is_ordinary_run(cause, injected, trial)) return;
      const bool own = cause.kind == CauseKind::op && holds(injected.nodes, raw(cause.node)) &&
                       cause.op.name() == trial.workload().ops[injected.op].name;
      if (own) charged_ns += cause.excess_ns();
      if (cause.excess_ns() <= small_ns) return;
      other = other || !own;
      wrong_scope = wrong_scope || cause.scope != truth.scope.value_or(cause.scope);
      story += fmt::format(" [generation {}: {} on node {}, scope {}, {} us]", generation,
                           cause.op.name(), raw(cause.node), raw(cause.scope),
                           cause.excess_ns() / kMicro);
    });
  }
  story = fmt::format("{} was held up by {} us, and charged {} us:{}", barrier, held_up_ns / kMicro,
                      charged_ns / kMicro, story);
  EXPECT_FALSE(other) << "Something else is blamed. " << story;
  EXPECT_FALSE(wrong_scope) << "The scope is wrong. " << story;
  EXPECT_LE(charged_ns, truth.delayed_ns + small_ns) << "It is charged twice. " << story;
  // A delay can change the order in the queues for good, and that may cost or gain any time.
  if (held_up_ns > injected.length_ns / 2 && sped_up_ns < held_up_ns / 2) {
    EXPECT_GE(charged_ns, std::min(held_up_ns, injected.length_ns) / 2)
        << "It is missed. " << story;
  } else if (held_up_ns == 0 && sped_up_ns <= small_ns) {
    EXPECT_LE(charged_ns, small_ns) << "It changed nothing. " << story;
  }
}

void check_rule(std::uint64_t seed, CauseScope scope) {
  sim::Random random = sim::Random(seed).fork("coupled");
  Json workload = coupled_program(random);
  Trial without(workload, {.settings = {.profile = false}});
  without.finish();

  const auto& ops = without.workload().ops;
  const auto op = static_cast<std::uint32_t>(random.up_to(std::ssize(ops) - 1));
  Injected injected{op, ops[op].on, one_of(random, {30, 100}) * kMilli};
  NodeRange& nodes = injected.nodes;
  if (scope == CauseScope::node) {
    nodes.first += static_cast<std::uint32_t>(random.up_to(size_of(nodes) - 1));
    nodes.last = nodes.first;
  }
  for (std::uint32_t node = nodes.first; node <= nodes.last; ++node) {
    workload["delays"].push_back(
        delay(ops[op].name, node, kDelayedStep, static_cast<double>(injected.length_ns) / kMicro));
  }
  SCOPED_TRACE(workload.dump());
  Trial trial(workload);
  expect_sound(trial);
  for (const WorkloadBarrier& barrier : trial.workload().barriers) {
    judge_barrier(barrier.name, injected, trial, without);
  }
}

class OneDelay : public Scenario {};

TEST_P(OneDelay, OnOneNodeIsChargedToItOnceByEachBarrierThatItHeldUp) {
  check_rule(GetParam(), CauseScope::node);
}

TEST_P(OneDelay, OnAllNodesIsChargedToTheOpOnceByEachBarrierThatItHeldUp) {
  check_rule(GetParam(), CauseScope::all);
}

class SlowTree : public Scenario {};

// Only the waited path is searched when the tree was slow, so nothing else may have mattered then.
TEST_P(SlowTree, ADelayIsTheCauseIfTheTriggerWaitedForIt) {
  Json workload = calm(R"({"nodes": 24, "steps": 223, "barriers": {"step": "all"}, "ops": [
    {"name": "advect", "us": 5000, "jitter_us": 500, "after": [{"barrier": "step", "lag": 1}]},
    {"name": "halo", "us": 500, "arrive": "step",
     "after": [{"op": "advect"}, {"op": "advect", "offset": -3}]}]})");
  workload["simulation"]["nodes_per_host"] = 4;
  Trial rehearsal(workload);
  rehearsal.finish();
  sim::Random random = sim::Random(GetParam()).fork("stalls");
  for (int faults = 0; faults < 4; ++faults) {
    const auto node = static_cast<std::uint32_t>(random.up_to(23));
    const Nanos arrival_ns = rehearsal.history().arrival(0, kSettled, node)->end_ns;
    const std::int64_t length_us = 1'000 + random.up_to(5'000);
    workload["simulation"]["faults"].push_back(random.chance(50)
                                                   ? Json{{"kind", "pause"},
                                                          {"node", node},
                                                          {"at_us", arrival_ns / kMicro + 1},
                                                          {"us", length_us}}
                                                   : Json{{"kind", "slow"},
                                                          {"node", node},
                                                          {"at_us", arrival_ns / kMicro - 100},
                                                          {"us", 3'000},
                                                          {"extra_us", length_us}});
  }
  Trial without(workload);
  without.finish();
  const std::uint32_t culprit = pick(0, 23);
  workload["delays"] = {delay("advect", culprit, kSettled, 6'000 + random.unit() * 4'000)};
  SCOPED_TRACE(workload.dump());
  Trial trial(workload);
  expect_sound(trial);
  const Record& record = trial.records().at(kSettled);
  bool named = false;
  record.each_cause([&](const Cause& cause) {
    named = named || (cause.kind == CauseKind::op && raw(cause.node) == culprit);
  });
  const Nanos held_up_ns = record.triggered_ns - without.records().at(kSettled).triggered_ns;
  EXPECT_TRUE(named || held_up_ns < kMilli) << held_up_ns << " ns in " << describe(record);
}

TEST(OneDelayAmongBarriers, SurvivesAQueueAfterAnotherBarrierHasSeenIt) {
  Json workload = Json::parse(R"({"nodes": 9, "steps": 300, "workers": 2,
    "groups": {"a": [0, 2], "b": [3, 8]}, "barriers": {"b1": "b", "b4": "b", "b6": "b"}, "ops": [
    {"name": "op0", "on": "a", "us": 200,
     "after": [{"op": "op2", "offset": -1, "lag": 1}]},
    {"name": "op1", "on": "b", "us": 3000, "jitter_us": 50, "every": 5, "arrive": "b1",
     "after": [{"barrier": "b4", "lag": 1}, {"op": "op2", "offset": 0, "lag": 2}]},
    {"name": "op2", "us": 3000,
     "after": [{"barrier": "b6", "lag": 4}, {"op": "op0", "offset": 1, "lag": 0}]},
    {"name": "op3", "us": 200, "jitter_us": 50, "every": 5,
     "after": [{"op": "op0", "offset": 0, "lag": 0}]},
    {"name": "op4", "on": "b", "us": 1000, "jitter_us": 50, "every": 5, "arrive": "b4",
     "after": [{"op": "op6", "offset": -1, "lag": 2}, {"op": "op2", "offset": 1, "lag": 1}]},
    {"name": "op5", "on": "b", "us": 3000, "every": 5,
     "after": [{"op": "op3", "offset": 1, "lag": 0}, {"op": "op5", "offset": 1, "lag": 4}]},
    {"name": "op6", "on": "b", "us": 1000, "jitter_us": 50, "arrive": "b6",
     "after": [{"op": "op5", "offset": 1, "lag": 0}, {"op": "op3", "offset": 0, "lag": 0}]}]})");
  Trial without(workload, {.settings = {.profile = false}});
  without.finish();
  workload["delays"] = {delay("op2", 6, kDelayedStep, 100'000)};
  Trial trial(workload);
  expect_sound(trial);
  judge_barrier("b4", {2, {6, 6}, 100 * kMilli}, trial, without);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OneDelay, seeds(24));
INSTANTIATE_TEST_SUITE_P(Seeds, SlowTree, seeds(24));
// A delayed op has caught up by the time that it hands a worker to the path.
INSTANTIATE_TEST_SUITE_P(Absorbed, OneDelay, testing::Values(138, 803));
// Two generations' paths queue behind the same hog.
INSTANTIATE_TEST_SUITE_P(SameHog, OneDelay, testing::Values(323));
// Each node has a hog, and other ops keep ending beside it.
INSTANTIATE_TEST_SUITE_P(HogsAlike, OneDelay, testing::Values(104, 258));
// One node has it first, and is charged alone. Then the others have it too.
INSTANTIATE_TEST_SUITE_P(OneFirst, OneDelay, testing::Values(2'649, 2'704));
// Two nodes have it at one time, too few for a delay of all, and two generations' paths meet one
// each.
INSTANTIATE_TEST_SUITE_P(SideBySide, OneDelay, testing::Values(244, 665, 1'774, 2'147, 2'880));
// A hog holds up only ops that have time to spare.
INSTANTIATE_TEST_SUITE_P(IdleHog, OneDelay, testing::Values(1'950, 2'133, 2'303));
// A run is charged whole, and a later path passes ops that it kept from a worker.
INSTANTIATE_TEST_SUITE_P(RunThenHog, OneDelay, testing::Values(470, 1'664, 2'195));
// An absorbed delay's path has other work than the long generations before it.
INSTANTIATE_TEST_SUITE_P(InTurn, OneDelay, testing::Values(2'357));

}  // namespace
}  // namespace lastin::oracle
