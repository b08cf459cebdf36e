// Where only some generations are walked, sums over them must still come to what truly happened.
#include <gmock/gmock.h>

#include "query/commands/compare/compare.h"
#include "query/commands/profile/profile.h"
#include "query/commands/why/explain.h"
#include "query/commands/why/generation.h"
#include "query/simulated_store.h"
#include "query/steps/step_source.h"

namespace lastin::query {
namespace {

using mpi_sim::DelayKind;
using mpi_sim::Scenario;
using mpi_sim::Verb;

// Twenty seconds of a generated model. Before each sum come a few halo exchanges.
struct SampledModel {
  explicit SampledModel(std::uint64_t seed) : random(sim::Random(seed).fork("sampled")) {
    scenario.conditions.seed = seed;
    scenario.ranks = 4U << random.up_to(1);
    scenario.ranks_per_host = scenario.ranks >> random.up_to(2);
    scenario.jitter = 0.01;
    const auto calls = static_cast<std::uint32_t>(2 + random.up_to(2));
    for (std::uint32_t call = 0; call < calls; ++call)
      scenario.step.push_back(
          {Verb::sendrecv, static_cast<Nanos>(300 + random.up_to(700)) * kMicro});
    scenario.step.back().verb = Verb::allreduce;
    for (const mpi_sim::Statement& statement : scenario.step) step_ns += statement.work_ns;
    scenario.steps = static_cast<std::uint32_t>(20 * kSecond / step_ns);
    slow_rank = static_cast<std::uint32_t>(random.up_to(scenario.ranks - 1));
    slow_site = static_cast<std::uint32_t>(random.up_to(calls - 1));
  }

  [[nodiscard]] std::uint32_t call_in(std::uint32_t step) const {
    return step * static_cast<std::uint32_t>(scenario.step.size()) + slow_site;
  }
  // Returns what that comes to.
  double slow_down(std::uint32_t rank, Nanos by_ns, auto in_step) {
    double sum_ns = 0;
    for (std::uint32_t step = 0; step < scenario.steps; ++step) {
      if (!in_step(step)) continue;
      scenario.uneven_ns[{call_in(step), rank}] = by_ns;
      sum_ns += static_cast<double>(by_ns);
    }
    return sum_ns;
  }
  [[nodiscard]] bool is_slow_op(const Json& row) const {
    return row["kind"] == "op" && text_of(row["op"]).starts_with(mpi_sim::function_of(slow_site));
  }
  [[nodiscard]] Json slow_op_in(const Listing<Json>& profile) const {
    const auto found =
        std::ranges::find_if(profile.items, [&](const Json& row) { return is_slow_op(row); });
    return found != profile.items.end() ? *found : Json();
  }

  sim::Random random;
  Scenario scenario;
  Nanos step_ns = 0;
  std::uint32_t slow_rank = 0;
  std::uint32_t slow_site = 0;
};

double lost_by_rank_ns(std::span<const Source> sources, std::uint32_t rank, Range range = {}) {
  for (const Json& row : top(sources, {.by = By::node, .range = range}).items) {
    if (row["node"] == rank) return row["lost_ns"];
  }
  return 0;
}

class SampledSums : public testing::TestWithParam<int> {
 protected:
  Source record(const std::string& name = "model") {
    return open_main_barrier(store_.record(mpi_sim::Execution(model_.scenario), name), name,
                             "world");
  }

  SampledModel model_{static_cast<std::uint64_t>(GetParam())};
  SimulatedStore store_;
};
INSTANTIATE_TEST_SUITE_P(Generated, SampledSums, testing::Range(0, 4));

// Its runs are causes of generations that are ordinary, as far as they stand out.
TEST_P(SampledSums, HaveARankThatIsAlwaysALittleSlow) {
  for (const Nanos by_ns : {40 * kMicro, 150 * kMicro}) {
    const double true_ns = model_.slow_down(model_.slow_rank, by_ns, [](auto) { return true; });
    const Source world = record("by" + std::to_string(by_ns));
    const Ranking ranking = top({&world, 1}, {.by = By::node});
    EXPECT_EQ(ranking.items.at(0)["node"], model_.slow_rank);
    EXPECT_NEAR(ranking.items.at(0)["lost_ns"], true_ns, true_ns / 8) << by_ns;
    EXPECT_EQ(ranking.items.at(0)["pattern"], "always");

    double all_ns = 0;
    const Listing<Json> ops = profile_by_op(world, {});
    for (const Json& row : ops.items) all_ns += row["path_ns"].get<double>();
    EXPECT_NEAR(all_ns, ops.items.at(0)["elapsed_ns"], 1e3);
    const double work_ns = 1.005 * model_.scenario.steps *
                           static_cast<double>(model_.scenario.step[model_.slow_site].work_ns);
    EXPECT_NEAR(model_.slow_op_in(ops)["path_ns"], work_ns + true_ns, work_ns / 50) << by_ns;
  }
}

// Its op ends at the sum, so nearly all of its runs on the path are known only from rows.
TEST_P(SampledSums, HaveARankThatIsOnePercentSlow) {
  Scenario& scenario = model_.scenario;
  scenario.step = {{Verb::allreduce, model_.step_ns}};
  scenario.jitter = 0.005;
  model_.slow_site = 0;
  const double true_ns =
      model_.slow_down(model_.slow_rank, model_.step_ns / 100, [](auto) { return true; });
  const Source world = record();
  EXPECT_NEAR(lost_by_rank_ns({&world, 1}, model_.slow_rank), true_ns, true_ns / 8);
}

// A sample with any fixed stride would have all of one rank's delays, or none.
TEST_P(SampledSums, HaveDelaysThatAreTooManyToWalkAndComeInTurns) {
  const std::uint32_t other = (model_.slow_rank + 2) % model_.scenario.ranks;
  const double first_ns =
      model_.slow_down(model_.slow_rank, 300 * kMicro, [](auto step) { return step % 8 == 0; });
  const double second_ns =
      model_.slow_down(other, 200 * kMicro, [](auto step) { return step % 8 == 4; });
  const Source world = record();
  EXPECT_NEAR(lost_by_rank_ns({&world, 1}, model_.slow_rank), first_ns, first_ns / 8);
  EXPECT_NEAR(lost_by_rank_ns({&world, 1}, other), second_ns, second_ns / 5);
  const Range part{Generation{model_.scenario.steps / 3},
                   Generation{model_.scenario.steps / 3 * 2}};
  EXPECT_NEAR(lost_by_rank_ns({&world, 1}, model_.slow_rank, part), first_ns / 3, first_ns / 12);
  const Json op = model_.slow_op_in(profile_by_op(world, {}));
  EXPECT_NEAR(op["noise_ns"].get<double>() + op["imbalance_ns"].get<double>(), first_ns + second_ns,
              (first_ns + second_ns) / 5);

  const Ranking ranking = top({&world, 1}, {.by = By::node});
  EXPECT_GT(ranking.unexamined.generations, 0);
  EXPECT_THAT(top_text(ranking, By::node, "rank"), testing::HasSubstr("Not examined: "));
  std::uint64_t unexamined = 0;
  for (std::uint64_t step = 4'004; step < 4'404; step += 8) {
    const Answer answer = why(world, Generation{step});
    if (answer.record.cause) continue;
    ++unexamined;
    EXPECT_THAT(explain(world, answer).cause, testing::HasSubstr("not examined"));
    EXPECT_EQ(Json::parse(why_json(world, answer))["unexamined"], true);
  }
  EXPECT_GT(unexamined, 0);
}

TEST_P(SampledSums, ShowWhatChangedBetweenTwoHalves) {
  constexpr Nanos kByNs = 120 * kMicro;
  const std::uint32_t half = model_.scenario.steps / 2;
  model_.slow_down(model_.slow_rank, kByNs, [&](auto step) { return step >= half; });
  const Source world = record();
  const Json change = compare(world, world, 3, {{{}, Generation{half - 1}}, {Generation{half}}});
  EXPECT_TRUE(model_.is_slow_op(change["ops"].at(0))) << change;
  EXPECT_NEAR(change["ops"].at(0)["change_ns"], kByNs, kByNs / 8.0);
  EXPECT_EQ(change["nodes"].at(0)["node"], model_.slow_rank);
  EXPECT_NEAR(change["nodes"].at(0)["change_ns"], kByNs, kByNs / 5.0);
}

// Each barrier has its own sample of the same delays.
TEST_P(SampledSums, ChargeDelaysOnceOverSeveralBarriers) {
  Scenario& scenario = model_.scenario;
  scenario.splits.resize(2);
  for (const std::uint32_t communicator : {1U, 2U}) {
    scenario.prologue.push_back({Verb::split, kMicro, communicator});
    scenario.step.push_back({Verb::allreduce, 5 * kMicro, communicator});
  }
  model_.slow_site += 2;
  const double true_ns =
      model_.slow_down(model_.slow_rank, 300 * kMicro, [](auto step) { return step % 5 == 0; });
  const std::vector<Source> all = open_barriers(*record().reader, "", "");
  EXPECT_NEAR(lost_by_rank_ns(all, model_.slow_rank), true_ns, true_ns / 4);
}

}  // namespace
}  // namespace lastin::query
