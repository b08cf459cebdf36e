// Generated models of one component. Each rank's gain is checked by mending it and running again.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "query/commands/profile/profile.h"
#include "query/gain_score.h"
#include "query/simulated_store.h"
#include "support/seeds.h"

namespace lastin::query {
namespace {

using mpi_sim::Verb;

enum class Imbalance : std::uint8_t {
  tiles,  // Each rank has a size of its own, in all ops.
  ops,    // Some ops have a rank that is slower or quicker, and each ends in a global sum.
  ops_amid_halos,
  shifted,  // A rank has more of its work in one op, and less in the next.
  rivals,   // Several ranks are about equally slow.
};

// The work before each call of a step, by rank.
class UnevenModel {
 public:
  UnevenModel(Imbalance imbalance, std::uint64_t seed) : random_(seed) {
    plan_ = {.ranks = 4 + 2 * draw(3), .ranks_per_host = 4, .steps = 200, .jitter = 0};
    plan_.conditions.seed = seed;
    for (std::uint32_t part = 2 + draw(2); part > 0; --part)
      add_part(imbalance == Imbalance::ops ? 0 : draw(3));
    add(Verb::allreduce, 1);
    unbalance(imbalance);
    for (std::uint32_t step = 10 + draw(20); step < plan_.steps; step += 6 + draw(30)) {
      delays_ns_[{step * calls() + draw(calls() - 1), draw(plan_.ranks - 1)}] =
          3 * kMilli + random_.up_to(40 * kMilli);
    }
  }

  [[nodiscard]] std::uint32_t ranks() const { return plan_.ranks; }

  // A mended rank has no delays, and in no op more work than the median of the others.
  [[nodiscard]] mpi_sim::Scenario scenario(std::optional<std::uint32_t> mended = {}) const {
    mpi_sim::Scenario made = plan_;
    std::vector<std::vector<double>> works_ns = works_ns_;
    for (std::vector<double>& of_ranks : works_ns) {
      if (!mended) break;
      std::vector<double> others = of_ranks;
      others.erase(others.begin() + *mended);
      std::ranges::sort(others);
      of_ranks[*mended] = std::min(of_ranks[*mended], others[others.size() / 2]);
    }
    sim::Random jitter(plan_.conditions.seed);
    for (std::uint32_t call = 0; call < plan_.steps * calls(); ++call) {
      if (call % calls() == 0) made.marks.insert({call, {1 + call / calls()}});
      made.order.push_back(order_[call % calls()]);
      for (std::uint32_t rank = 0; rank < ranks(); ++rank) {
        const double work_ns = works_ns[made.order.back()][rank];
        made.uneven_ns[{call, rank}] =
            std::llround(work_ns * (1 + 1e-4 * static_cast<double>(jitter.up_to(200))));
      }
    }
    for (const auto& [where, delay_ns] : delays_ns_)
      made.uneven_ns[where] += where.second == mended ? 0 : delay_ns;
    return made;
  }

  [[nodiscard]] std::string text() const {
    std::string text;
    for (std::uint32_t op = 0; op < works_ns_.size(); ++op) {
      text += fmt::format("\n{} runs, verb {}: {:.0f}", std::ranges::count(order_, op),
                          raw(plan_.step[op].verb), fmt::join(works_ns_[op], " "));
    }
    return text;
  }

 private:
  std::uint32_t draw(Nanos most) { return static_cast<std::uint32_t>(random_.up_to(most)); }
  [[nodiscard]] std::uint32_t calls() const { return static_cast<std::uint32_t>(order_.size()); }

  void add(Verb verb, std::uint32_t runs) {
    order_.insert(order_.end(), runs, static_cast<std::uint32_t>(plan_.step.size()));
    plan_.step.push_back({verb, kMicro});
    works_ns_.emplace_back(ranks(), 1e3 * (1000 + draw(4000)) / runs);
  }

  void add_part(std::uint32_t kind) {
    if (kind == 0) return add(Verb::allreduce, 1 + 5 * draw(1));
    if (kind == 1) return add(Verb::sendrecv, 1 + 3 * draw(1));
    add(Verb::post, 1);
    add(Verb::waitall, 1);
  }

  void scale(std::uint32_t rank, double factor) {
    for (std::vector<double>& of_ranks : works_ns_) of_ranks[rank] *= factor;
  }

  void unbalance(Imbalance imbalance) {
    const std::uint32_t first = draw(ranks() - 1);
    switch (imbalance) {
      case Imbalance::tiles:
        for (std::uint32_t rank = 0; rank < ranks(); ++rank) scale(rank, 0.3 + 0.01 * draw(70));
        return;
      case Imbalance::ops:
      case Imbalance::ops_amid_halos:
        for (std::vector<double>& of_ranks : works_ns_) {
          if (draw(1) == 0) of_ranks[draw(ranks() - 1)] *= std::array{0.3, 1.3, 2.0}[draw(2)];
        }
        return;
      case Imbalance::shifted: {
        const std::uint32_t op = draw(std::ssize(works_ns_) - 2);
        const double share = 0.01 * (30 + draw(60));
        works_ns_[op][first] *= 1 + share;
        works_ns_[op + 1][first] *= 1 - share;
        return;
      }
      case Imbalance::rivals:
        for (std::uint32_t rival = 2 + draw(1); rival > 0; --rival)
          scale((first + 3 * rival) % ranks(), 1.5 + 0.01 * draw(3 + 20 * draw(1)));
    }
  }

  sim::Random random_;
  mpi_sim::Scenario plan_;
  std::vector<std::uint32_t> order_;           // Of a step's statements.
  std::vector<std::vector<double>> works_ns_;  // By statement, and then by rank.
  std::map<std::pair<std::uint32_t, std::uint32_t>, Nanos> delays_ns_;  // By call and rank.
};

// Calls take(what lastin said, the run's time, its time with that rank mended) for each rank.
void each_gain(Imbalance imbalance, std::uint64_t seeds, auto take) {
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    const UnevenModel model(imbalance, seed);
    SimulatedStore store;
    const Source steps =
        open_main_barrier(store.record(mpi_sim::Execution(model.scenario())), "", "");
    const Ranking ranking = top({&steps, 1}, {.by = By::node});
    const Nanos whole_ns = elapsed_ns(model.scenario());
    for (std::uint32_t rank = 0; rank < model.ranks(); ++rank) {
      SCOPED_TRACE(fmt::format("seed {}, rank {}{}", seed, rank, model.text()));
      const Nanos mended_ns = elapsed_ns(model.scenario(rank));
      EXPECT_GE(figure_of(ranking, rank, "lost_ns") + whole_ns / 100, whole_ns - mended_ns);
      take(figure_of(ranking, rank, "gain_ns"), whole_ns, mended_ns);
    }
  }
}

class UnevenRanks : public testing::TestWithParam<Imbalance> {};

TEST_P(UnevenRanks, GainWhatMendingGives) {
  each_gain(GetParam(), seed_count(7), [](Nanos said_ns, Nanos whole_ns, Nanos mended_ns) {
    EXPECT_TRUE(is_gain(said_ns, whole_ns, mended_ns));
  });
}

// Totals do not tell who is whose neighbour. tests/e2e/known/ reads the figure.
TEST(UnevenOpsAmidHalos, HaveNoGainThatIsTooLow) {
  int too_high = 0;
  each_gain(Imbalance::ops_amid_halos, seed_count(7),
            [&](Nanos said_ns, Nanos whole_ns, Nanos mended_ns) {
              const testing::AssertionResult is_right = is_gain(said_ns, whole_ns, mended_ns);
              if (is_right) return;
              ++too_high;
              EXPECT_GT(said_ns, whole_ns - mended_ns) << is_right.message();
            });
  RecordProperty("too_high", too_high);
}

INSTANTIATE_TEST_SUITE_P(All, UnevenRanks,
                         testing::Values(Imbalance::tiles, Imbalance::ops, Imbalance::shifted,
                                         Imbalance::rivals));

// Steps of 5 ms, of which rank 2 needs `slow_ns` more in those for which `is_slow`.
mpi_sim::Execution with_slow_steps(std::uint32_t steps, Nanos slow_ns, auto is_slow) {
  mpi_sim::Scenario scenario{.ranks = 4,
                             .ranks_per_host = 4,
                             .step = {{Verb::sendrecv, 4 * kMilli}, {Verb::allreduce, kMilli}},
                             .steps = steps,
                             .jitter = 0.01};
  for (std::uint32_t step = 0; step < steps; ++step) {
    scenario.marks.insert({2 * step, {step + 1}});
    if (is_slow(step)) scenario.uneven_ns[{2 * step, 2}] = slow_ns;
  }
  return mpi_sim::Execution(scenario);
}

TEST(AllStanding, IsNoMoreThanTheWorkBeyondThePeers) {
  const auto is_slow = [](std::uint32_t step) { return step >= 650; };
  SimulatedStore store;
  const Source steps =
      open_main_barrier(store.record(with_slow_steps(900, 25 * kMilli, is_slow)), "", "");
  const Ranking ranking = top({&steps, 1}, {.by = By::node});
  EXPECT_NEAR(figure_of(ranking, 2, "all_standing_ns"), 250 * 25e6, 0.2e9);
}

TEST(SlowSpells, AreAlwaysOnlyIfTheyFillMostSteps) {
  for (const std::uint32_t length : {100, 250, 900}) {
    const auto is_slow = [&](std::uint32_t step) {
      return step - 50 < length || step - (1950 - length) < length;
    };
    SimulatedStore store;
    const Source steps =
        open_main_barrier(store.record(with_slow_steps(2000, 3 * kMilli, is_slow)), "", "");
    for (const By by : {By::node, By::host, By::op}) {
      EXPECT_EQ(top({&steps, 1}, {.by = by}).items.at(0)["pattern"],
                length > 500 ? "always" : "recurring")
          << "spells of " << length << ", by " << int{raw(by)};
    }
  }
}

}  // namespace
}  // namespace lastin::query
