// Generated models, whose steps' numbers, ops, scopes and sizes are judged by what they did.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "mpi_sim/job.h"
#include "mpi_sim/kept_run.h"
#include "mpi_sim/model.h"
#include "store/log/summary.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

Nanos excess_where(const Record& step, auto fits) {
  Nanos sum_ns = 0;
  step.each_cause([&](const Cause& cause) { sum_ns += fits(cause) ? cause.excess_ns() : 0; });
  return sum_ns;
}

Nanos on_ranks_ns(const Record& step) {
  return excess_where(step, std::mem_fn(&Cause::charged_to_node));
}

void expect_named(const Record& step, const Model::Fault& fault) {
  const Nanos named_ns = excess_where(step, [&](const Cause& cause) {
    return cause.kind == CauseKind::op &&
           cause.op.name().find(function_of(fault.site)) != std::string::npos &&
           (fault.rank ? cause.charged_to_node() && raw(cause.node) == *fault.rank
                       : cause.scope == CauseScope::all);
  });
  std::string causes;
  step.each_cause([&](const Cause& cause) {
    causes += fmt::format("\n{} of kind {}, scope {}, on rank {}: {}", cause.op.name(),
                          raw(cause.kind), raw(cause.scope), raw(cause.node), cause.excess_ns());
  });
  SCOPED_TRACE(fmt::format("{} ns at site {} on rank {}; it lost {}, to{}", fault.length_ns,
                           fault.site, fault.rank ? std::to_string(*fault.rank) : "all",
                           beyond_usual_ns(step), causes));
  EXPECT_GT(named_ns, std::min(fault.length_ns, beyond_usual_ns(step)) * 8 / 10);
  EXPECT_GT(named_ns, fault.length_ns / 2);
  EXPECT_LT(named_ns, fault.length_ns * 5 / 4);
  EXPECT_LT(on_ranks_ns(step) - (fault.rank ? named_ns : 0), fault.length_ns / 10);
}

void judge_step(const Model& model, std::uint32_t n, const Record& step) {
  SCOPED_TRACE(testing::Message() << "step " << n);
  ASSERT_EQ(raw(step.generation), model.number_of(n));
  const Nanos in_all_ns = excess_where(step, [](const Cause&) { return true; });
  EXPECT_LE(in_all_ns, std::max<Nanos>(beyond_usual_ns(step), 0));
  const auto fault = std::ranges::find(model.faults, n, &Model::Fault::step);
  if (fault != model.faults.end()) return expect_named(step, *fault);
  if (model.output_every > 0 && n % model.output_every == 0) {
    return expect_named(
        step, {n, model.output_site, model.output_on_one ? std::optional(0U) : std::nullopt,
               model.output_ns});
  }
  EXPECT_LT(on_ranks_ns(step), step.duration_ns / 20);
  if (model.solver != Model::Solver::varying) {
    EXPECT_LT(in_all_ns, step.duration_ns / 20);
  }
}

bool has_doubt(const Record& step) { return !step.call.source().empty(); }

void judge_model(const Model& model) {
  const std::vector<Record> steps = steps_of(model.scenario).steps;
  ASSERT_FALSE(steps.empty());
  const bool found = model.marks == Model::Marks::none;
  if (found && model.plain) {
    // Steps between outputs may as well be a sub-cycle, until they end midway.
    const std::string_view doubt = steps.at(0).call.source();
    const bool may_be_sub_cycle =
        model.output_every > 0 &&
        (model.steps % model.output_every == 0 || !model.scenario.splits.empty());
    if (!may_be_sub_cycle || doubt.find("output") == std::string_view::npos) {
      EXPECT_EQ(doubt, "");
    }
  } else if (found && has_doubt(steps.at(0)) &&
             (steps.size() != model.steps || model.delay_passes_for_physics)) {
    return;
  }
  ASSERT_EQ(steps.size(), model.steps) << steps.at(0).call.name();
  for (std::uint32_t n = 1; n <= model.steps; ++n) {
    // A rank that marks no steps does not show on which side of a mark it was late.
    const auto near =
        std::span(steps).first(std::min(n + 1, model.steps)).subspan(n - (n > 1 ? 2 : 1));
    if (model.marks == Model::Marks::one_rank && std::ranges::any_of(near, has_doubt) &&
        std::ranges::any_of(model.faults, [&](const Model::Fault& fault) {
          return fault.rank && fault.step + 1 >= n && fault.step <= n + 1;
        })) {
      continue;
    }
    judge_step(model, n, steps[n - 1]);
  }
}

class GeneratedModels : public testing::TestWithParam<std::uint64_t> {};

constexpr std::uint64_t kModelShards = 4;

TEST_P(GeneratedModels, HaveTheirOwnNumbersAndTheirTrueCauses) {
  for (std::uint64_t seed = GetParam(); seed < std::max(seed_count(120), kModelShards);
       seed += kModelShards) {
    const Model model(seed);
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, model.shape));
    judge_model(model);
  }
}

TEST(GeneratedSteps, ThatWereOnceMisjudgedAreRight) {
  for (const std::uint64_t seed : {462, 1'202, 1'366, 1'505, 3'112, 4'083, 6'337}) {
    const Model model(seed);
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, model.shape));
    judge_model(model);
  }
}

INSTANTIATE_TEST_SUITE_P(Steps, GeneratedModels, testing::Range<std::uint64_t>(0, kModelShards));

}  // namespace
}  // namespace lastin::mpi_sim
