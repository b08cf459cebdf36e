// What a solver costs its agent, in counts that do not depend on the machine.
// tests/e2e/test_mpi_cost.py counts the instructions of these runs.
#include <gmock/gmock.h>

#include "mpi_sim/job.h"

namespace lastin::mpi_sim {
namespace {

// It looks only at the world's walked generations, so that it adds nothing to the cost of a row.
struct WalkedOnly final : RecordSink {
  void open(BarrierId /*barrier*/, const BarrierInfo& /*info*/) override {}
  void append(BarrierId /*barrier*/, Record /*record*/) override { ADD_FAILURE(); }
  void append(BarrierId barrier, RecordColumns columns) override {
    if (raw(barrier) != hash_name("world")) return;
    generations += columns.size();
    for (const Record& record : columns.walked) causes[raw(record.generation)] = record.cause;
  }
  void drop(BarrierId, Generation, const std::string& reason) override { ADD_FAILURE() << reason; }
  void close(BarrierId /*barrier*/, const std::string& /*failure*/) override {}
  void waiting_for(BarrierId, Generation, const NodeSet& /*missing*/) override {}
  void silent(const Silence& /*silence*/) override {}

  std::uint64_t generations = 0;
  std::map<std::uint64_t, std::optional<Cause>> causes;
};

// 1.2 s of 8 ranks on one host, of which one is interrupted in every twentieth generation.
TEST(AgentCost, OfASolverOnANoisyMachine) {
  constexpr std::uint32_t kGenerations = 50'000;
  Scenario scenario{.ranks = 8,
                    .ranks_per_host = 8,
                    .step = {{Verb::allreduce, 17 * kMicro}},
                    .steps = kGenerations};
  for (std::uint32_t call = 1'000; call < kGenerations; call += 20) {
    const Nanos length_ns = (call % 1'000 == 0 ? 130 : 25 + call % 61) * kMicro;
    scenario.delays.push_back({call, call % 7, DelayKind::extra_work, length_ns});
  }
  const Execution execution(scenario);
  WalkedOnly sink;
  ASSERT_TRUE(Job(execution, sink).finish());

  EXPECT_EQ(sink.generations, kGenerations);
  EXPECT_LT(sink.causes.size(), scenario.delays.size() + kGenerations / 100);
  for (const Delay& delay : scenario.delays) EXPECT_TRUE(sink.causes.contains(delay.call));
  for (std::uint32_t call = 10'000; call < kGenerations; call += 1'000) {
    const Cause cause = sink.causes.at(call).value();
    EXPECT_EQ(cause.kind, CauseKind::op);
    EXPECT_EQ(raw(cause.node), call % 7);
  }
}

// 4 s of a model with halos, on twelve hosts.
Scenario model_with_halos(std::uint32_t calls_in_a_step) {
  constexpr Nanos kStepNs = 2'500 * kMicro;
  Scenario scenario{.ranks = 24, .ranks_per_host = 2, .steps = 1'600};
  scenario.step.assign(calls_in_a_step, {Verb::sendrecv, kStepNs / calls_in_a_step});
  scenario.step.back().verb = Verb::allreduce;
  for (std::uint32_t step = 100; step < scenario.steps; step += 23)
    scenario.delays.push_back(
        {calls_in_a_step * step + 3, step % 24, DelayKind::extra_work, 2 * kMilli});
  return scenario;
}

struct Traffic final : sim::Observer {
  void woke(NodeId /*node*/, SimTime /*now*/) override { ++wakings; }
  void received(NodeId, NodeId, std::string_view, SimTime, SimTime) override { ++datagrams; }

  std::uint64_t wakings = 0;
  std::uint64_t datagrams = 0;
};

TEST(WalksBetweenHosts, ShareTheirRoundsOfMessages) {
  const Scenario scenario = model_with_halos(10);
  const Execution execution(scenario);
  WalkedOnly sink;
  Traffic traffic;
  ASSERT_TRUE(Job(execution, sink, {.observer = &traffic}).finish());

  EXPECT_EQ(sink.causes.size(), scenario.steps);
  for (const Delay& delay : scenario.delays)
    EXPECT_EQ(raw(sink.causes.at(delay.call / 10).value().node), delay.rank);
  EXPECT_LT(traffic.wakings, 0);
  EXPECT_LT(traffic.datagrams, 0);
}

}  // namespace
}  // namespace lastin::mpi_sim
