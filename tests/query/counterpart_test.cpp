// Like is compared with like.
#include "query/commands/compare/counterpart.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "query/commands/compare/paired_ops.h"
#include "query/commands/experiment/experiment.h"
#include "query/commands/profile/profile.h"
#include "query/simulated_store.h"
#include "support/seeds.h"

namespace lastin::query {
namespace {

// One function's stretches between halos. The nth takes n us in both runs.
PairedOps stretches(const std::array<std::vector<int>, 2>& lines) {
  PairedOps ops;
  for (const std::size_t side : {0, 1}) {
    for (Nanos time_ns = 0; const int line : lines.at(side)) {
      const std::string name = fmt::format("main:{}-{} (halo to halo)", line, line + 2);
      PairedTimes& times = ops[{PathKind::op, name}];
      times.names.at(side) = name;
      times.total_ns.at(side) = time_ns += kMicro;
    }
  }
  return paired_across_builds(ops);
}

TEST(PairedOps, OfOneFunctionStayApartWhereverAnEditMovesThem) {
  for (std::uint64_t seed = 0; seed < seed_count(200); ++seed) {
    sim::Random random(seed);
    std::array<std::vector<int>, 2> lines;
    const std::size_t count = 1 + random.up_to(5);
    for (int line = 85, moved = 0; lines[0].size() < count;) {
      lines[0].push_back(line += 5 * (1 + static_cast<int>(random.up_to(2))));
      lines[1].push_back(line + (moved += 5 * static_cast<int>(random.up_to(1))));
    }
    const PairedOps ops = stretches(lines);
    EXPECT_EQ(ops.size(), count) << seed;
    for (const auto& [key, times] : ops) EXPECT_EQ(times.total_ns[0], times.total_ns[1]) << seed;
  }
}

TEST(PairedOps, KeepTheRowsThatHaveNoName) {
  const PairedOps ops = paired_across_builds({{{PathKind::barrier, ""}, {.total_ns = {1, 5}}}});
  ASSERT_EQ(ops.size(), 1);
  EXPECT_THAT(ops.begin()->second.total_ns, testing::ElementsAre(1, 5));
}

TEST(PairedOps, AreSummedUnderNoOnesNameIfAnEditHasAddedOne) {
  const PairedOps ops = stretches({{{10, 20}, {11, 21, 31}}});
  ASSERT_EQ(ops.size(), 1);
  EXPECT_EQ(ops.begin()->second.name(1), "main (halo to halo)");
  EXPECT_THAT(ops.begin()->second.total_ns, testing::ElementsAre(3 * kMicro, 6 * kMicro));
}

// 30 steps, each with physics, five iterations of a solver and a check.
mpi_sim::Execution solver_model(Nanos physics_ns, Nanos iteration_ns) {
  using mpi_sim::Verb;
  mpi_sim::Scenario model{.step = {{Verb::sendrecv, physics_ns},
                                   {Verb::allreduce, iteration_ns},
                                   {Verb::allreduce, physics_ns / 4}}};
  for (int step = 0; step < 30; ++step)
    model.order.insert(model.order.end(), {0, 1, 1, 1, 1, 1, 2});
  return mpi_sim::Execution(model);
}

TEST(Counterpart, InAChainMayBeAnyMemberOfAResizedEnsemble) {
  using mpi_sim::Verb;
  SimulatedStore store;
  Reader* reader = nullptr;
  for (const std::uint32_t ranks : {4, 6}) {
    const mpi_sim::Scenario ensemble{.ranks = ranks,
                                     .splits = {{2}},
                                     .prologue = {{Verb::split, kMicro, 1}},
                                     .step = {{Verb::allreduce, 20 * kMilli, 1}},
                                     .steps = 50};
    reader = &store.record(mpi_sim::Execution(ensemble), "exp-" + std::to_string(ranks));
  }
  const auto open = [&](const std::string& run) { return open_job_barrier(*reader, run, ""); };
  EXPECT_EQ(open_experiment(*reader, "exp-*", open).value().left_out_text(), "");
}

TEST(Counterpart, IsNeverAnotherLoop) {
  SimulatedStore store;
  store.record(solver_model(100 * kMilli, kMicro), "exp-1");
  Reader& reader = store.record(solver_model(40 * kMilli, 40 * kMilli), "exp-2");
  const auto open = [&](const std::string& run) { return open_job_barrier(reader, run, ""); };
  ASSERT_NE(resolve(open("exp-1"), {}).all.size(), resolve(open("exp-2"), {}).all.size());
  EXPECT_THROW(counterpart(open("exp-1"), open("exp-2")), BadInput);
  EXPECT_THROW(counterpart(open("exp-2"), open("exp-1")), BadInput);
  EXPECT_THAT(open_experiment(reader, "exp-*", open).value().left_out_text(),
              testing::HasSubstr("another loop"));
}

}  // namespace
}  // namespace lastin::query
