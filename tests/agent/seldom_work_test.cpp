// Who is charged for an output of many short ops.
#include <fmt/format.h>

#include "mpi_sim/sound_job.h"

namespace lastin::mpi_sim {
namespace {

constexpr std::uint32_t kStepsBefore = 60;
constexpr std::uint32_t kOutputCalls = 1'000;

// Ranks exchange with those `distance` away, and `slow` takes longer for each op.
std::vector<Cause> causes_of_output(std::uint32_t ranks_per_host, std::uint32_t slow,
                                    std::uint32_t distance, Nanos more_ns) {
  Scenario scenario{.ranks = 32, .ranks_per_host = ranks_per_host};
  scenario.step = {{Verb::allreduce, 2 * kMilli}};
  scenario.order.assign(kStepsBefore, 0);
  for (std::uint32_t call = 0; call < kOutputCalls; ++call) {
    scenario.step.push_back({Verb::sendrecv, 4 * kMicro, 0, distance, "output"});
    scenario.order.push_back(call + 1);
    scenario.delays.push_back({kStepsBefore + call, slow, DelayKind::extra_work, more_ns});
  }
  scenario.step.push_back({Verb::sendrecv, 4 * kMicro});
  scenario.order.push_back(kOutputCalls + 1);
  scenario.order.insert(scenario.order.end(), 10, 0);
  const Execution execution(scenario);
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger).finish());
  std::vector<Cause> causes;
  ledger.world().records.at(kStepsBefore).each_cause([&](const Cause& cause) {
    causes.push_back(cause);
  });
  return causes;
}

TEST(SeldomWork, Explore) {
  for (const std::uint32_t per_host : {32, 8})
  for (const std::uint32_t slow : {3, 12, 20, 30})
  for (const std::uint32_t distance : {1, 5})
  for (const Nanos more : {4, 20}) {
    std::string line;
    for (const Cause& c : causes_of_output(per_host, slow, distance, more * kMicro))
      line += fmt::format(" [k{} s{} r{} {}us]", raw(c.kind), raw(c.scope), raw(c.node), c.excess_ns() / 1000);
    fmt::print("{} slow {} d {} more {}:{}\n", per_host, slow, distance, more, line);
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
