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

}  // namespace
}  // namespace lastin::mpi_sim
