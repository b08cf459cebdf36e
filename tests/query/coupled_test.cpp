// Generated coupled models. Each gain that lastin promises is checked by mending and running again.
#include <gmock/gmock.h>

#include <numeric>

#include "query/commands/compare/compare.h"
#include "query/commands/profile/profile.h"
#include "query/commands/why/explain.h"
#include "query/gain_score.h"
#include "query/simulated_store.h"
#include "query/steps/components.h"
#include "query/steps/step_source.h"
#include "support/seeds.h"

namespace lastin::query {
namespace {

using mpi_sim::Execution;
using mpi_sim::Verb;
using testing::HasSubstr;
using testing::Not;

// With `in_pairs`, two run in sequence, beside another two.
enum class Coupling : std::uint8_t { side_by_side, in_sequence, output_server, in_pairs };

struct CoupledModel {
  Coupling coupling = Coupling::side_by_side;
  std::uint32_t ranks = 6;
  std::vector<Nanos> work_ns;  // Of each component, from one coupling to the next.
  bool by_collective = false;  // Else by messages.
  std::uint32_t slow_rank = 0;
  double slowness = 0;
  std::uint64_t seed = 1;

  static CoupledModel random(Coupling coupling, std::uint64_t seed) {
    sim::Random random(seed);
    const auto up_to = [&](Nanos most) { return static_cast<std::uint32_t>(random.up_to(most)); };
    const std::uint32_t components = coupling == Coupling::output_server ? 2
                                     : coupling == Coupling::in_pairs    ? 4
                                                                         : 2 + up_to(1);
    CoupledModel model{coupling, components * (2 + up_to(2))};
    if (coupling == Coupling::output_server) --model.ranks;
    for (std::uint32_t i = 0; i < components; ++i)
      model.work_ns.push_back(20 * kMilli + random.up_to(25 * kMilli));
    model.by_collective = up_to(1) == 0 || coupling == Coupling::output_server;
    // A server's only rank has no peer to be slower than.
    model.slow_rank = up_to(model.ranks == 3 ? 1 : model.ranks - 1);
    model.slowness = 0.1 + 0.01 * up_to(100);
    model.seed = seed;
    return model;
  }

  [[nodiscard]] std::size_t component_of(std::size_t rank) const {
    return rank * work_ns.size() / ranks;
  }

  // Its share of the component's work, of `turns` between two couplings.
  [[nodiscard]] double share_of(std::size_t component, std::uint32_t turn,
                                std::uint32_t turns) const {
    if (coupling == Coupling::in_sequence) return component == turn ? 1 : 0.001;
    if (coupling == Coupling::in_pairs) return component % 2 == turn ? 1 : 0.001;
    if (coupling == Coupling::output_server && component == 1) return turn == 0 ? 1 : 0.001;
    return 1.0 / turns;
  }

  [[nodiscard]] mpi_sim::Scenario scenario() const {
    const auto components = static_cast<std::uint32_t>(work_ns.size());
    mpi_sim::Scenario made{.ranks = ranks,
                           .ranks_per_host = 4,
                           .splits = {{components}},
                           .prologue = {{Verb::split, kMicro, 1}},
                           .steps = 100};
    made.programs = components;
    made.conditions.seed = seed;
    const bool in_pairs = coupling == Coupling::in_pairs;
    if (in_pairs) {
      made.splits.push_back({2});
      made.prologue.push_back({Verb::split, kMicro, 2});
    }
    const std::uint32_t turns = coupling == Coupling::in_sequence ? components
                                : in_pairs                        ? 2
                                                                  : 1 + seed % 3;
    std::vector<std::uint32_t> sites;
    for (std::uint32_t turn = 0; turn < turns; ++turn) {
      sites.push_back(static_cast<std::uint32_t>(made.step.size()));
      made.step.push_back({Verb::allreduce, 10 * kMicro, 1});
      if (in_pairs) {
        made.step.push_back({Verb::allreduce, 10 * kMicro, turn == 0 ? 2U : 0U});
        continue;
      }
      if (coupling != Coupling::in_sequence && turn + 1 < turns) continue;
      made.step.push_back(
          {by_collective ? Verb::allreduce : Verb::sendrecv, 10 * kMicro, 0, ranks / components});
    }
    sim::Random jitter(seed);
    for (std::uint32_t turn = 0; turn < made.steps * turns; ++turn) {
      const auto call = static_cast<std::uint32_t>(
          made.prologue.size() + turn / turns * made.step.size() + sites[turn % turns]);
      for (std::uint32_t rank = 0; rank < ranks; ++rank) {
        const std::size_t own = component_of(rank);
        const Nanos ns =
            std::llround(static_cast<double>(work_ns[own]) * share_of(own, turn % turns, turns) *
                         (rank == slow_rank ? 1 + slowness : 1));
        made.uneven_ns[{call, rank}] = ns + jitter.up_to(ns / 50);
      }
    }
    return made;
  }
};

class CoupledGains : public testing::TestWithParam<Coupling> {};

TEST_P(CoupledGains, AreWhatMendingGives) {
  std::vector<std::uint64_t> seeds(seed_count(10));
  std::iota(seeds.begin(), seeds.end(), 1);
  // In these, one of three waits for all of another's work only since that waited for the third.
  if (GetParam() == Coupling::side_by_side) seeds.insert(seeds.end(), {24, 36});
  for (const std::uint64_t seed : seeds) {
    const CoupledModel model = CoupledModel::random(GetParam(), seed);
    SimulatedStore store;
    const Source steps = open_main_barrier(store.record(Execution(model.scenario())), "", "");
    const Ranking ranking = top({&steps, 1}, {.by = By::node, .limit = model.ranks});
    const Nanos whole_ns = elapsed_ns(model.scenario());
    CoupledModel mended = model;
    mended.slowness = 0;
    EXPECT_TRUE(is_gain(figure_of(ranking, model.slow_rank, "gain_ns"), whole_ns,
                        elapsed_ns(mended.scenario())))
        << "seed " << seed << ", rank " << model.slow_rank;

    const std::vector<Json> rows = profile_by_component(steps, {}).items;
    ASSERT_EQ(rows.size(), model.work_ns.size()) << "seed " << seed;
    for (const Json& row : rows) {
      mended = model;
      mended.work_ns[model.component_of(std::stoul(text_of(row["ranks"])))] = 0;
      EXPECT_TRUE(is_gain(row["gain_ns"], whole_ns, elapsed_ns(mended.scenario())))
          << "seed " << seed << ", ranks " << row["ranks"];
    }
  }
}

// Each takes several steps in its turn, so most of its generations do not wait for the other.
TEST(ComponentGains, OfModelsInTurnsAreTheirWork) {
  Nanos unknown_ns = 0;
  for (std::uint64_t seed = 1; seed <= seed_count(6); ++seed) {
    sim::Random random(seed);
    mpi_sim::Scenario scenario{
        .ranks = 4,
        .ranks_per_host = 4,
        .splits = {{2}},
        .prologue = {{Verb::split, kMicro, 1}},
        .step = {{Verb::sendrecv, kMicro, 0, 2}, {Verb::any, kMicro}, {Verb::allreduce, kMicro, 1}},
        .programs = 2};
    const std::array steps{1 + random.up_to(5), 1 + random.up_to(5)};
    const std::array turn_ns{8 * kMilli + random.up_to(8 * kMilli),
                             8 * kMilli + random.up_to(8 * kMilli)};
    for (std::uint32_t turn = 0; turn < 200; ++turn) {
      const std::uint32_t own = turn % 2;
      scenario.order.push_back(0);
      for (Nanos half = 0; half < 2 * steps[own]; ++half) {
        scenario.order.push_back(1 + half % 2);
        for (const std::uint32_t rank : {2 * own, 2 * own + 1}) {
          scenario.uneven_ns[{scenario.order.size(), rank}] =
              turn_ns[own] / steps[own] / 2 + random.up_to(20 * kMicro);
        }
      }
    }
    SimulatedStore store;
    const Source any = open_main_barrier(store.record(Execution(scenario)), "", "");
    const Nanos whole_ns = elapsed_ns(scenario);
    for (const Json& row : top({&any, 1}, {.by = By::op}).items) {
      if (row["kind"] == "unknown") unknown_ns = std::max<Nanos>(unknown_ns, row["lost_ns"]);
    }
    const std::vector<Json> rows = profile_by_component(any, {}).items;
    ASSERT_EQ(rows.size(), 2U) << "seed " << seed;
    for (const Json& row : rows) {
      EXPECT_NEAR(row["gain_ns"], 100 * turn_ns[row["ranks"] == "0-1" ? 0 : 1],
                  0.04 * static_cast<double>(whole_ns))
          << "seed " << seed << ", ranks " << row["ranks"];
    }
  }
  RecordProperty("unknown_ms", static_cast<int>(unknown_ns / kMilli));  // For tests/e2e/known/.
}

INSTANTIATE_TEST_SUITE_P(All, CoupledGains,
                         testing::Values(Coupling::side_by_side, Coupling::in_sequence,
                                         Coupling::output_server, Coupling::in_pairs));

TEST(CoupledJob, HasAllItsRanksInTheProfile) {
  SimulatedStore store;
  const CoupledModel model{.ranks = 3, .work_ns = {10 * kMilli, 50 * kMilli}, .seed = 3};
  const Source steps = open_main_barrier(store.record(Execution(model.scenario())), "", "");
  EXPECT_EQ(profile(steps, By::node, {}).items.size(), 3U);
  EXPECT_NEAR(profile_summary(steps, {}).items.at(0)["load_balance"], 0.467, 0.01);

  const std::vector<Json> rows = profile_by_component(steps, {}).items;
  EXPECT_EQ(rows.at(0)["component"], "rank2");
  const Json& wait = rows.at(1)["waits_for"].at(0);
  EXPECT_EQ(wait["component"], "rank2");
  EXPECT_NEAR(wait["wait_ns"], 4e9, 0.1e9);
  const Ranking ranks = top({&steps, 1}, {.by = By::node});
  EXPECT_THAT(ranks.pace, HasSubstr("component rank2 sets the pace"));
  for (const Json& row : ranks.items) EXPECT_NE(row["pattern"], "drift");
}

TEST(CoupledJob, ChargesAModelOfOneRankOnlyForItsDelay) {
  for (const std::uint64_t seed : {3, 5}) {
    for (const Nanos delay_ns : {Nanos{0}, 200 * kMilli}) {
      mpi_sim::Scenario scenario =
          CoupledModel{.ranks = 3, .work_ns = {10 * kMilli, 50 * kMilli}, .seed = seed}.scenario();
      scenario.uneven_ns.at({1 + 6 * scenario.step.size(), 2}) += delay_ns;
      SimulatedStore store;
      Reader& reader = store.record(Execution(scenario));
      for (const std::string_view name : {"ranks0-1", "rank2"}) {
        const Source steps = open_component(reader, "", name);
        double lost_ns = 0;
        for (const Json& row : top({&steps, 1}, {.by = By::node}).items) {
          if (row["node"] == 2) lost_ns = row["lost_ns"];
        }
        EXPECT_NEAR(lost_ns, static_cast<double>(delay_ns), 10e6) << name << ", seed " << seed;
      }
    }
  }
}

TEST(CoupledJob, NamesTheComponentWhoseRanksWereAllSlow) {
  mpi_sim::Scenario scenario =
      CoupledModel{.work_ns = {20 * kMilli, 20 * kMilli}, .seed = 3}.scenario();
  for (const std::uint32_t rank : {3, 4, 5}) scenario.uneven_ns.at({121, rank}) += 300 * kMilli;
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(Execution(scenario)), "", "");
  const Ranking slowest = top({&steps, 1}, {.limit = 1});
  EXPECT_THAT(top_text(slowest, By::step, "rank"), HasSubstr("on all of ranks3-5"));
  const std::string words = explain(steps, why(steps, slowest.items.at(0)["generation"])).cause;
  EXPECT_THAT(words, HasSubstr("The cause is component ranks3-5"));
  EXPECT_THAT(words, Not(HasSubstr("alike")));
}

TEST(CoupledJob, GivesASlowRankNoPartOfAnothersLongDelay) {
  CoupledModel model{.work_ns = {10 * kMilli, 30 * kMilli}, .slowness = 1.5, .seed = 3};
  const auto scenario = [&] {
    mpi_sim::Scenario made = model.scenario();
    made.uneven_ns.at({121, 1}) += kSecond;
    return made;
  };
  const Execution before(scenario());
  model.slowness = 0;
  ASSERT_LT(before.end() - Execution(scenario()).end(), 30 * kMilli);
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(before), "", "");
  std::map<int, double> gains_ns;
  for (const Json& row : top({&steps, 1}, {.by = By::node}).items)
    gains_ns[row["node"].get<int>()] = row["gain_ns"];
  EXPECT_LT(gains_ns[0], 80e6);
  EXPECT_NEAR(gains_ns[1], 1e9, 0.1e9);
}

// Rank 0 comes to its model's sum from another call than rank 1 does, as a root that couples does.
TEST(CoupledJob, HoldsARootAgainstTheRestOfItsModel) {
  const auto lost_and_gain_ns = [](const CoupledModel& model) {
    mpi_sim::Scenario scenario = model.scenario();
    scenario.step.back().distance = 1;
    scenario.step.back().apart = 0;
    SimulatedStore store;
    const Source steps = open_component(store.record(Execution(scenario)), "", "ranks0-1");
    for (const Json& row : top({&steps, 1}, {.by = By::node}).items) {
      if (row["node"] == 0) return std::pair<double, double>(row["lost_ns"], row["gain_ns"]);
    }
    return std::pair(0.0, 0.0);
  };
  CoupledModel model{.ranks = 4, .work_ns = {20 * kMilli, 50 * kMilli}, .seed = 3};
  EXPECT_LT(lost_and_gain_ns(model).first, 10e6);
  model.work_ns = {40 * kMilli, 20 * kMilli};
  model.slowness = 0.25;
  EXPECT_NEAR(lost_and_gain_ns(model).second, 1e9, 0.1e9);
}

// Ranks 0 and 1 hand their data to rank 2 in every step, and go on while it writes.
TEST(CoupledJob, TakesAServersWaitForItsFirstDataForNoSlack) {
  const auto scenario = [](Nanos slowness_ns) {
    mpi_sim::Scenario made{
        .ranks = 3,
        .ranks_per_host = 3,
        .splits = {{2}},
        .prologue = {{Verb::split, kMicro, 1}},
        .step = {{Verb::allreduce, 10 * kMicro}, {Verb::allreduce, 10 * kMicro, 1}},
        .steps = 30,
        .programs = 2};
    for (std::uint32_t call = 1; call < made.calls(); call += 2) {
      made.uneven_ns[{call, 0}] = 100 * kMilli;
      made.uneven_ns[{call, 1}] = 100 * kMilli + slowness_ns;
      made.uneven_ns[{call, 2}] = call > 1 ? 145 * kMilli : 0;
    }
    return made;
  };
  const Execution before(scenario(50 * kMilli));
  const auto gained_ns = static_cast<double>(before.end() - Execution(scenario(0)).end());
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(before), "", "");
  const Json worst = top({&steps, 1}, {.by = By::node}).items.at(0);
  EXPECT_EQ(worst["node"], 1);
  EXPECT_NEAR(worst["gain_ns"], gained_ns, gained_ns / 5);
}

// Three pairs of ranks, which run the same code and have a communicator each.
mpi_sim::Scenario three_pairs(std::size_t set_up_sums) {
  mpi_sim::Scenario scenario{.ranks = 6,
                             .ranks_per_host = 2,
                             .splits = {{3}},
                             .prologue = {set_up_sums, {Verb::allreduce, 10 * kMicro}},
                             .step = {{Verb::allreduce, 20 * kMilli, 1}},
                             .steps = 150};
  scenario.prologue.push_back({Verb::split, kMicro, 1});
  return scenario;
}

TEST(PlainModel, IsOneComponentIfOnlyHalosJoinItsRows) {
  for (const std::size_t set_up_sums : {0, 20}) {
    mpi_sim::Scenario scenario = three_pairs(set_up_sums);
    scenario.step.push_back({Verb::sendrecv, kMilli, 0, 2});
    SimulatedStore store;
    const Source steps = open_main_barrier(store.record(Execution(scenario)), "", "");
    EXPECT_EQ(components_of(*steps.reader, *steps.run).size(), 1U) << set_up_sums;
  }
}

TEST(Ensemble, LastsAsLongAsItsSlowestMemberAfterACommonSetUp) {
  mpi_sim::Scenario scenario = three_pairs(20);
  for (std::uint32_t call = 21; call < scenario.calls(); ++call)
    scenario.uneven_ns[{call, 3}] = 10 * kMilli;
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(Execution(scenario)), "", "");
  const std::vector<Json> rows = profile_by_component(steps, {}).items;
  ASSERT_EQ(rows.size(), 3U);
  EXPECT_EQ(rows[0]["ranks"], "2-3");
  EXPECT_NEAR(rows[0]["gain_ns"], 1.5e9, 0.1e9);
  const Json worst = top({&steps, 1}, {.by = By::node}).items.at(0);
  EXPECT_EQ(worst["node"], 3);
  EXPECT_NEAR(worst["gain_ns"], 1.5e9, 0.15e9);
}

TEST(CoupledJob, GivesEachComponentItsOwnStepsAfterALongSetUpLoop) {
  mpi_sim::Scenario scenario = three_pairs(0);
  scenario.programs = 3;
  scenario.step.push_back({Verb::allreduce, 100 * kMilli});
  scenario.order.assign(100, 1);
  scenario.order.resize(700, 0);
  SimulatedStore store;
  Reader& reader = store.record(Execution(scenario));
  for (const std::string ranks : {"0-1", "2-3", "4-5"})
    EXPECT_EQ(open_component(reader, "", "ranks" + ranks).log.info.members.to_string(), ranks);
}

TEST(RankTimes, LeaveOutTheWaitsOfTheSetUp) {
  mpi_sim::Scenario scenario{.prologue = {3, {Verb::allreduce, kMilli}},
                             .step = {{Verb::allreduce, 20 * kMilli}},
                             .steps = 150,
                             .jitter = 0};
  scenario.uneven_ns[{1, 0}] = 400 * kMilli;
  for (std::uint32_t step = 1; step <= scenario.steps; ++step)
    scenario.marks.insert({2 + step, {step}});
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(Execution(scenario)), "", "");
  const std::vector<Json> rows = profile(steps, By::node, {}).items;
  EXPECT_NEAR(rows.at(0)["work_ns"], rows.at(1)["work_ns"], 20e6);
  EXPECT_LT(rows[1]["wait_ns"], 20e6);
}

TEST(RankTimes, LeaveOutTheWaitsBeforeAndAfterTheSteps) {
  mpi_sim::Scenario scenario{.step = {{Verb::allreduce, 20 * kMilli}, {Verb::sendrecv, kMilli}},
                             .jitter = 0};
  scenario.order.assign(153, 0);
  scenario.order.push_back(1);
  scenario.uneven_ns[{1, 0}] = scenario.uneven_ns[{153, 0}] = 300 * kMilli;
  for (std::uint32_t step = 1; step <= 150; ++step) scenario.marks.insert({2 + step, {step}});
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(Execution(scenario)), "", "");
  const auto elapsed_ns =
      static_cast<double>(period_of(steps, resolve(steps, {}).settled).length_ns());
  for (const Json& row : profile(steps, By::node, {}).items) {
    EXPECT_NEAR(row["work_ns"], elapsed_ns, 20e6);
    EXPECT_LT(row["wait_ns"], 20e6);
  }
}

TEST(RankTimes, OfACommunicatorLeaveOutWhatCameBeforeAndAfterIt) {
  mpi_sim::Scenario scenario{.splits = {{1}},
                             .prologue = {{Verb::split, kMilli, 1}},
                             .step = {{Verb::allreduce, 20 * kMilli, 1}, {Verb::sendrecv, kMilli}},
                             .jitter = 0};
  scenario.order.assign(150, 0);
  scenario.order.push_back(1);
  scenario.uneven_ns[{0, 0}] = scenario.uneven_ns[{151, 0}] = 400 * kMilli;
  SimulatedStore store;
  Reader& reader = store.record(Execution(scenario));
  const Source made = generations_of(open_main_barrier(reader, "", ""), {}).source;
  for (const Json& row : profile(made, By::node, {}).items) {
    EXPECT_NEAR(row["work_ns"], 3e9, 20e6);
    EXPECT_LT(row["wait_ns"], 20e6);
  }
}

// Rank 0 is in MPI_Finalize, which is in no totals, while rank 1 goes on.
TEST(RankTimes, OfACommunicatorLackNothingForARankThatEndsEarly) {
  for (const std::uint32_t sums : {20, 170}) {
    mpi_sim::Scenario scenario{
        .ranks_per_host = 2,
        .splits = {{2}},
        .prologue = {{Verb::split, kMicro, 1}},
        .step = {{Verb::allreduce, 20 * kMilli}, {Verb::allreduce, kMicro, 1}},
        .jitter = 0};
    scenario.order.assign(sums, 0);
    scenario.order.push_back(1);
    scenario.uneven_ns[{sums + 1, 1}] = 400 * kMilli;
    SimulatedStore store;
    const Source world = open_barrier(store.record(Execution(scenario)), "", "world");
    for (const Json& row : profile(world, By::node, {}).items)
      EXPECT_NEAR(row["work_ns"], sums * 20e6, 5e6) << sums;
  }
}

TEST(RankTimes, KeepTheFirstStepsWaitForAnothersSetUp) {
  mpi_sim::Scenario scenario{
      .ranks = 4,
      .ranks_per_host = 4,
      .splits = {{2}},
      .prologue = {{Verb::split, 400 * kMilli, 1}, {Verb::allreduce, kMicro, 1}},
      .step = {{Verb::sendrecv, 10 * kMicro, 0, 2}, {Verb::allreduce, 20 * kMilli, 1}},
      .steps = 150,
      .jitter = 0,
      .programs = 2};
  scenario.uneven_ns[{2, 2}] = scenario.uneven_ns[{2, 3}] = 200 * kMilli;
  for (std::uint32_t step = 1; step <= scenario.steps; ++step)
    scenario.marks.insert({2 * step, {step, false, 0}});
  SimulatedStore store;
  const Source steps = open_component(store.record(Execution(scenario)), "", "ranks0-1");
  const Json row = profile(steps, By::node, {}, NodeSet::of_range({}, {})).items.at(0);
  EXPECT_NEAR(row["wait_ns"], 200e6, 20e6);
}

TEST(LongerSolves, AreChargedAfterTheyHaveBecomeUsual) {
  for (const Nanos slow_start_ns : {Nanos{0}, 200 * kMilli}) {
    mpi_sim::Scenario scenario{
        .step = {{Verb::allreduce, 8 * kMilli}, {Verb::allreduce, 300 * kMicro}}, .jitter = 0};
    for (std::uint32_t step = 1; step <= 400; ++step) {
      scenario.marks.insert({static_cast<std::uint32_t>(scenario.order.size()), {step}});
      scenario.order.push_back(0);
      scenario.order.insert(scenario.order.end(), step > 200 ? 15 : 5, 1);
    }
    scenario.uneven_ns[{60, 1}] = slow_start_ns;
    SimulatedStore store;
    const Source steps = open_main_barrier(store.record(Execution(scenario)), "", "");
    EXPECT_NEAR(top({&steps, 1}, {.by = By::op}).items.at(0)["lost_ns"], 200 * 10 * 300e3, 60e6)
        << slow_start_ns;
  }
}

TEST(UnchargedDelays, CountAlsoIfEveryStepHasOne) {
  constexpr std::uint32_t kCallsInStep = 20;
  mpi_sim::Scenario scenario{.step = {{Verb::allreduce, 2 * kMilli}}, .steps = 100 * kCallsInStep};
  sim::Random random(1);
  for (std::uint32_t step = 0; step < 100; ++step) {
    scenario.marks.insert({step * kCallsInStep, {step + 1}});
    scenario.common_ns[step * kCallsInStep + random.up_to(kCallsInStep - 1)] = 10 * kMilli;
  }
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(Execution(scenario)), "", "");
  EXPECT_NEAR(top({&steps, 1}, {.by = By::node}).uncharged_ns, 1e9, 0.15e9);
}

}  // namespace
}  // namespace lastin::query
