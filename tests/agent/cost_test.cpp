// What programs cost their agents, in counts that do not depend on the machine.
// tests/e2e/test_mpi_cost.py counts the instructions of the solver's run.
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
    const Nanos length_ns = (call % 2'000 == 0 ? 400 : 25 + call % 61) * kMicro;
    scenario.delays.push_back({call, call % 7, DelayKind::extra_work, length_ns});
  }
  const Execution execution(scenario);
  WalkedOnly sink;
  ASSERT_TRUE(Job(execution, sink).finish());

  EXPECT_EQ(sink.generations, kGenerations);
  // A quarter of the delays. Most of that is the budget which is saved up for a spell of them.
  EXPECT_LT(sink.causes.size(), 700);
  for (std::uint32_t call = 10'000; call < kGenerations; call += 2'000) {
    const Cause cause = sink.causes.at(call).value();
    EXPECT_EQ(cause.kind, CauseKind::op);
    EXPECT_EQ(raw(cause.node), call % 7);
  }
}

// 400 steps a second, each of so many calls.
Scenario model_with_halos(std::uint32_t ranks, std::uint32_t calls, std::uint32_t steps) {
  Scenario scenario{.ranks = ranks, .ranks_per_host = 2, .steps = steps};
  scenario.step.assign(calls, {Verb::sendrecv, 2'500 * kMicro / calls});
  scenario.step.back().verb = Verb::allreduce;
  return scenario;
}

struct WatchedWalks final : sim::Observer {
  explicit WatchedWalks(const Scenario& scenario) {
    const Execution execution(scenario);
    EXPECT_TRUE(Job(execution, sink, {.observer = this}).finish());
    EXPECT_EQ(sink.generations, scenario.steps);
  }
  void received(NodeId, NodeId, std::string_view datagram, SimTime, SimTime) override {
    bytes += datagram.size();
  }

  WalkedOnly sink;
  std::size_t bytes = 0;
};

TEST(WalksBetweenHosts, AskNobodyAboutAnOpThatOnlyLostItsCore) {
  const auto bytes_with = [](DelayKind kind, CauseKind expected) {
    Scenario scenario = model_with_halos(12, 1, 800);
    scenario.ranks_per_host = 1;
    for (std::uint32_t step = 200; step < scenario.steps; step += 5)
      scenario.delays.push_back({step, step % 12, kind, 2 * kMilli});
    const WatchedWalks run(scenario);
    for (const Delay& delay : scenario.delays) {
      const Cause cause = run.sink.causes.at(delay.call).value();
      EXPECT_EQ(cause.kind, expected);
      EXPECT_EQ(raw(cause.node), delay.rank);
    }
    return run.bytes;
  };
  // Each of 120 delays spares eleven questions and their answers, of over 50 bytes together.
  EXPECT_LT(bytes_with(DelayKind::preempted_at_work, CauseKind::relay) + 66'000,
            bytes_with(DelayKind::extra_work, CauseKind::op));
}

}  // namespace
}  // namespace lastin::mpi_sim
