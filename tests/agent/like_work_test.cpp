// A late rank is held against those that did the same work, wherever and whenever they did it.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "agent/walk/seldom_survey.h"
#include "mpi_sim/judge.h"
#include "sim/random.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

// One record's causes, summed. With `source`, only those of the op that ends there.
struct Verdict {
  Verdict(const Scenario& scenario, std::size_t generation, std::string_view barrier = "world",
          std::string_view source = {}) {
    const Execution execution(scenario);
    Ledger ledger;
    EXPECT_TRUE(Job(execution, ledger).finish());
    const Ledger::Log& log = ledger.logs().at(BarrierId{hash_name(barrier)});
    const auto record = std::ranges::find(log.records, Generation{generation}, &Record::generation);
    if (record == log.records.end()) throw std::out_of_range("that generation was not saved");
    record->each_cause([&](const Cause& cause) {
      if (!source.empty() && cause.op.source() != source) return;
      if (cause.kind == CauseKind::unknown) return void(unknown_ns += cause.excess_ns());
      if (!cause.charged_to_node()) return void(common_ns += cause.excess_ns());
      own_ns += cause.excess_ns();
      charged.insert(raw(cause.node));
    });
  }

  std::set<std::uint32_t> charged;
  Nanos own_ns = 0;
  Nanos common_ns = 0;
  Nanos unknown_ns = 0;
};

// A step is uneven work, a reduction that few wait for, 10 ms of work in equal tiles, and a sum. In
// one step all ranks lose some time in the tiles, and a few lose more.
struct TiledModel {
  static constexpr std::uint32_t kLateStep = 40;

  explicit TiledModel(sim::Random random)
      : ranks(4 + random.up_to(12)), ranks_per_host(1 + random.up_to(ranks - 1)) {
    const bool has_own = random.chance(60);
    own_ns = has_own ? 15 * kMilli + random.up_to(50 * kMilli) : 0;
    common_ns = !has_own || random.chance(40) ? 12 * kMilli + random.up_to(20 * kMilli) : 0;
    slow_ranks = has_own ? 1 + random.up_to(ranks / 2 - 1) : 0;
    has_edge = random.chance(50);
    lag_ns = random.chance(50) ? random.up_to(40 * kMilli) : 0;
  }

  // `first` is a slow rank if any is, and is the one at the edge, and the one that lags.
  [[nodiscard]] Scenario write(std::uint32_t first, std::uint32_t tiles) const {
    Scenario scenario{.ranks = ranks,
                      .ranks_per_host = ranks_per_host,
                      .step = {{Verb::reduce, kMilli, 0, first},
                               {Verb::reduce, 10 * kMilli / tiles, 0, first},
                               {Verb::allreduce, 100 * kMicro}},
                      .jitter = 0.005};
    if (has_edge) scenario.step[0].apart = first;
    for (std::uint32_t step = 0; step <= kLateStep + 1; ++step) {
      scenario.uneven_ns[{scenario.order.size(), first}] = lag_ns;
      scenario.order.push_back(0);
      for (std::uint32_t tile = 0; tile < tiles; ++tile, scenario.order.push_back(1)) {
        if (step != kLateStep) continue;
        scenario.common_ns[scenario.order.size()] = common_ns / tiles;
        for (const std::uint32_t rank : slow(first))
          scenario.uneven_ns[{scenario.order.size(), rank}] = own_ns / tiles;
      }
      scenario.order.push_back(2);
    }
    return scenario;
  }

  [[nodiscard]] std::set<std::uint32_t> slow(std::uint32_t first) const {
    std::set<std::uint32_t> all;
    for (std::uint32_t i = 0; i < slow_ranks; ++i) all.insert((first + i) % ranks);
    return all;
  }

  std::uint32_t ranks;
  std::uint32_t ranks_per_host;
  std::uint32_t slow_ranks = 0;
  Nanos own_ns = 0;
  Nanos common_ns = 0;
  Nanos lag_ns = 0;
  bool has_edge = false;
};

TEST(GeneratedPeers, GiveOneVerdictHoweverTheRanksAreNumberedAndTheWorkIsCut) {
  for (std::uint64_t seed = 0; seed < seed_count(30); ++seed) {
    sim::Random random(seed);
    const TiledModel model(random.fork("model"));
    for (const std::uint32_t tiles : {1, 4, 40}) {
      const auto first = static_cast<std::uint32_t>(random.up_to(model.ranks - 1));
      SCOPED_TRACE(fmt::format(
          "seed {}: {} tiles on {} ranks, {} a host; all lose {}, and {} {} more; rank {} lags by "
          "{}, at an edge: {}",
          seed, tiles, model.ranks, model.ranks_per_host, model.common_ns, model.slow(first),
          model.own_ns, first, model.lag_ns, model.has_edge));
      const Verdict verdict(model.write(first, tiles), TiledModel::kLateStep, "world",
                            "model.f90:2");
      EXPECT_TRUE(std::ranges::includes(model.slow(first), verdict.charged));
      EXPECT_NEAR(verdict.own_ns, model.own_ns, 1'500 * kMicro);
      EXPECT_NEAR(verdict.common_ns, model.common_ns, 1'500 * kMicro);
    }
  }
}

// Three ranks of four lose time in one op, and each is done with that before the next begins.
TEST(LikeWork, ThatSomeRanksWereLateInOneAfterAnotherIsEachOnesOwn) {
  Scenario scenario{.ranks = 4,
                    .ranks_per_host = 4,
                    .step = {{Verb::reduce, 100 * kMicro, 0, 2},
                             {Verb::reduce, 200 * kMicro, 0, 2},
                             {Verb::reduce, 100 * kMicro, 0, 2},
                             {Verb::allreduce, 100 * kMicro}},
                    .steps = 60,
                    .jitter = 0.01};
  for (std::uint32_t step = 0; step < scenario.steps; ++step) {
    for (const std::uint32_t rank : {1, 2})
      scenario.uneven_ns[{4 * step, rank}] = rank * 5 * kMilli;
  }
  for (const std::uint32_t rank : {0, 1, 2}) scenario.uneven_ns[{4 * 50 + 1, rank}] = 4 * kMilli;
  EXPECT_NEAR(Verdict(scenario, 50, "world", "model.f90:2").own_ns, 4 * kMilli, 100 * kMicro);
}

// Ranks 0 to 2 go on with an op that all eight ran at first. The others call from other code.
TEST(LikeWork, ThatARankNoLongerDoesGivesItNoVote) {
  for (const std::uint32_t ranks_per_host : {8U, 1U}) {
    Scenario scenario{.ranks = 8,
                      .ranks_per_host = ranks_per_host,
                      .step = {{Verb::allreduce, 5 * kMilli}},
                      .steps = 60,
                      .jitter = 0.01,
                      .leavers = {.first_call = 30, .first_rank = 3}};
    for (const std::uint32_t rank : {0, 1, 2}) scenario.uneven_ns[{50, rank}] = 30 * kMilli;
    EXPECT_NEAR(Verdict(scenario, 50).common_ns, 30 * kMilli, kMilli) << ranks_per_host;
  }
}

// The second host's agent is away while its ranks' marks come round, and then their entries too.
TEST(LikeWork, ThatAPeerHasForgottenIsNotOnTime) {
  for (const std::uint32_t steps : {1'200, 8'000}) {
    Scenario scenario{.ranks = 4, .ranks_per_host = 2, .steps = steps, .jitter = 0.01};
    scenario.step.assign(3, {Verb::sendrecv, 10 * kMicro});
    scenario.step.push_back({Verb::allreduce, 600 * kMicro});
    scenario.common_ns[4 * 100 + 3] = 70 * kMilli;
    scenario.uneven_ns[{4 * 100 + 3, 0}] = 500 * kMicro;
    for (std::uint32_t call = 4 * 150; call < scenario.calls(); ++call) {
      if (call % 4 == 3) continue;
      for (const std::uint32_t rank : {2, 3})
        scenario.delays.push_back({call, rank, DelayKind::stopped_at_work, 1'100 * kMicro});
    }
    const SimTime end = Execution(scenario).end();
    scenario.conditions.faults = {{sim::FaultKind::pause, NodeId{2}, {}, {50 * kMilli}, end}};
    const Verdict verdict(scenario, 100);
    EXPECT_EQ(verdict.own_ns, 0) << steps;
    EXPECT_NEAR(steps < 2'000 ? verdict.common_ns : verdict.unknown_ns, 70 * kMilli, kMilli)
        << steps;
  }
}

// Two ranks of another model worked for 12 ms, and then two members for 2. A third model was idle.
TEST(LikeWork, OfAModelThatIsSeldomWaitedForIsThatOfItsOwnRanks) {
  agent::SeldomAnswer answer{.idle_others = 6, .idle_apart = 6};
  answer.others_sums.add(12 * kMilli, 2);
  answer.sums = answer.others_sums;
  answer.sums.add(2 * kMilli, 2);
  EXPECT_EQ(answer.peers(false).common_ns(), 12 * kMilli);
  answer.idle_apart = 0;
  EXPECT_EQ(answer.peers(false).common_ns(), 0);
}

TEST(LikeWork, OfAnotherComponentIsNoneWhateverTheSetUpDid) {
  for (const std::uint32_t barriers : {0, 8, 50}) {
    for (const Nanos reading_ns : {10 * kMicro, 100 * kMilli}) {
      Scenario scenario{.ranks = 8,
                        .ranks_per_host = 8,
                        .splits = {{2}},
                        .step = {{Verb::allreduce, 5 * kMilli, 1}},
                        .steps = 60,
                        .jitter = 0.01};
      scenario.prologue.assign(barriers, {Verb::allreduce, reading_ns});
      scenario.prologue.push_back({Verb::split, kMilli, 1});
      for (const std::uint32_t rank : {4, 5, 6, 7})
        scenario.uneven_ns[{barriers + 51, rank}] = 30 * kMilli;
      EXPECT_NEAR(Verdict(scenario, 50, "world.split0.rank4").common_ns, 30 * kMilli, kMilli)
          << barriers << " barriers, " << reading_ns << " apart";
    }
  }
}

TEST(LikeWork, OfAnotherRowCountsIfHalosJoinTheRows) {
  for (const std::uint32_t rows : {2, 4}) {
    Scenario scenario{.ranks = 8,
                      .ranks_per_host = 8,
                      .splits = {{rows}},
                      .step = {{Verb::sendrecv, 5 * kMilli, 0, 5}, {Verb::allreduce, 0, 1}},
                      .steps = 60,
                      .jitter = 0.01};
    scenario.prologue.assign(20, {Verb::allreduce, 10 * kMicro});
    scenario.prologue.push_back({Verb::split, kMilli, 1});
    for (std::uint32_t rank = 0; rank < 8 / rows; ++rank)
      scenario.uneven_ns[{21 + 2 * 50, rank}] = 30 * kMilli;
    EXPECT_NEAR(Verdict(scenario, 50, "world.split0.rank0").own_ns, 30 * kMilli, kMilli) << rows;
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
