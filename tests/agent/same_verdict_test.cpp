// Two rules that need no ground truth, on generated programs. A delay of all ranks alike charges
// none of them. And a verdict does not depend on how the program is written or its ranks numbered.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>

#include "mpi_sim/kept_run.h"
#include "sim/random.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

// What should not matter.
struct Spelling {
  std::uint32_t first_rank = 0;
  std::uint32_t pieces = 1;  // Of the delayed op.
  std::uint32_t set_up_barriers = 0;
};

// Halos, sums and broadcasts, with one delay in one step.
struct RandomModel {
  static constexpr std::uint32_t kSteps = 50;
  static constexpr std::uint32_t kLateStep = 42;

  explicit RandomModel(sim::Random random) {
    shape.ranks = 3 + random.up_to(9);
    shape.ranks_per_host = 1 + random.up_to(shape.ranks - 1);
    shape.round_robin = random.chance(30);
    for (std::uint64_t left = 1 + random.up_to(4); left > 0; --left) {
      const Verb verb =
          std::array{Verb::sendrecv, Verb::allreduce, Verb::bcast}.at(random.up_to(2));
      shape.step.push_back({verb, 200 * kMicro + Nanos(random.up_to(8 * kMilli))});
    }
    late = random.up_to(shape.step.size() - 1);
    shape.step[late].verb = Verb::sendrecv;
    shape.step.push_back({Verb::allreduce, 100 * kMicro});
    has_edge = random.chance(40);
    common_ns = 12 * kMilli + Nanos(random.up_to(60 * kMilli));
    own_ns = 30 * kMilli + Nanos(random.up_to(60 * kMilli));
  }

  [[nodiscard]] Scenario write(const Spelling& how, bool of_all) const {
    Scenario scenario = shape;
    for (Statement& one : scenario.step) {
      if (one.verb == Verb::bcast) one.distance = (how.first_rank + 1) % shape.ranks;
    }
    if (has_edge) scenario.step[late].apart = how.first_rank;
    scenario.step[late].work_ns /= how.pieces;
    scenario.prologue.assign(how.set_up_barriers, {Verb::allreduce, kMilli});
    for (std::uint32_t step = 1; step <= kSteps; ++step) {
      scenario.marks.emplace(how.set_up_barriers + scenario.order.size(), Mark{step});
      for (std::uint32_t site = 0; site < shape.step.size(); ++site) {
        for (std::uint32_t left = site == late ? how.pieces : 1; left > 0; --left) {
          const std::uint32_t call = how.set_up_barriers + scenario.order.size();
          scenario.order.push_back(site);
          if (site != late || step != kLateStep) continue;
          if (of_all) scenario.common_ns[call] = common_ns / how.pieces;
          if (!of_all) scenario.uneven_ns[{call, how.first_rank}] = own_ns / how.pieces;
        }
      }
    }
    return scenario;
  }

  Scenario shape{.jitter = 0.01};
  std::uint32_t late = 0;
  bool has_edge = false;
  Nanos common_ns = 0;
  Nanos own_ns = 0;
};

// Over all steps but the first few.
struct Blame {
  explicit Blame(const Scenario& scenario) : own_ns(scenario.ranks) {
    for (const Record& step : steps_of(scenario).steps) {
      if (raw(step.generation) < 10) continue;
      step.each_cause([&](const Cause& cause) {
        if (cause.charged_to_node()) own_ns.at(raw(cause.node)) += cause.excess_ns();
        if (cause.scope == CauseScope::all) common_ns += cause.excess_ns();
      });
    }
  }
  [[nodiscard]] Nanos charged_ns() const {
    return std::accumulate(own_ns.begin(), own_ns.end(), Nanos{0});
  }

  std::vector<Nanos> own_ns;
  Nanos common_ns = 0;
};

void each_spelling(auto check) {
  for (std::uint64_t seed = 0; seed < seed_count(25); ++seed) {
    sim::Random random(seed);
    const RandomModel model(random.fork("model"));
    for (const std::uint32_t pieces : {1, 3, 20}) {
      const Spelling how{static_cast<std::uint32_t>(random.up_to(model.shape.ranks - 1)), pieces,
                         random.chance(50) ? 12U : 0U};
      SCOPED_TRACE(fmt::format("seed {}: {} pieces on {} ranks, {} a host, edge {}", seed, pieces,
                               model.shape.ranks, model.shape.ranks_per_host, model.has_edge));
      check(model, how);
    }
  }
}

TEST(GeneratedVerdicts, ChargeNoRankForADelayOfAll) {
  each_spelling([](const RandomModel& model, const Spelling& how) {
    const Blame blame(model.write(how, true));
    EXPECT_LT(blame.charged_ns(), kMilli);
    EXPECT_NEAR(blame.common_ns, model.common_ns, kMilli + 0.1 * model.common_ns);
  });
}

TEST(GeneratedVerdicts, OfOneRanksDelayAreTheSameHoweverTheProgramIsWritten) {
  each_spelling([](const RandomModel& model, const Spelling& how) {
    const Blame blame(model.write(how, false));
    EXPECT_NEAR(blame.own_ns[how.first_rank], model.own_ns, kMilli + 0.1 * model.own_ns);
    EXPECT_LT(blame.charged_ns() - blame.own_ns[how.first_rank] + blame.common_ns, kMilli);
  });
}

}  // namespace
}  // namespace lastin::mpi_sim
