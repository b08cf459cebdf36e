#include "steps/step_judge.h"

#include <gtest/gtest.h>

namespace lastin {
namespace {

// All nodes regrid for 40 ms, which the usual step does not, and node 2 for 2 ms more.
TEST(StepJudge, ANodesPartOfASeldomRunOpIsChargedOnce) {
  const Link regrid{NodeId{2}, Label("regrid"), OpId{7}, 42 * kMilli};
  const Cause late{.node = regrid.node,
                   .peer = regrid.node,
                   .op = regrid.op,
                   .duration_ns = regrid.duration_ns,
                   .typical_ns = 40 * kMilli};
  for (const bool found_by_its_walk : {false, true}) {
    Record record{.duration_ns = regrid.duration_ns, .ready_last = regrid.node};
    record.margin_ns = 2 * kMilli;
    record.chains = {Chain{{regrid}}};
    const StepPhase phase{.runs = 1, .duration_ns = record.duration_ns};
    StepLeg leg{.runs = 1, .duration_ns = record.duration_ns};
    if (found_by_its_walk) {
      record.cause = late;
      leg.causes = {{late}};
    }
    leg.longest = std::make_shared<const Record>(record);
    UsualStep usual;
    for (int step = 0; step < 3; ++step) usual.learn({}, 0);

    std::map<CauseScope, Nanos> charged_ns;
    const StepJudge::Facts step{usual, {&phase, 1}, {&leg, 1}, record.duration_ns, regrid.node};
    for (const CauseSum& sum : StepJudge::judge(step).causes)
      charged_ns[sum.cause.scope] += sum.cause.excess_ns();
    EXPECT_EQ(charged_ns[CauseScope::node], 2 * kMilli) << found_by_its_walk;
    EXPECT_EQ(charged_ns[CauseScope::all], 40 * kMilli) << found_by_its_walk;
  }
}

// After a coupling the step's one op has another name, and is by jitter longer than the usual step.
TEST(StepJudge, AWaitWithNoKnownCauseIsNotPutOnTheUsualWork) {
  constexpr Nanos kUsualNs = 40 * kMilli;
  const Link work{NodeId{0}, Label("work after the coupling"), OpId{}, kUsualNs + 100 * kMicro};
  for (const Link& wait : {Link{NodeId{0}, Label("MPI_Allreduce"), OpId{}, 30 * kMilli},
                           {NodeId{3}, Label("the other model's work"), OpId{}, 30 * kMilli}}) {
    UsualStep usual;
    StepPhase phase{.runs = 1, .duration_ns = kUsualNs};
    StepLeg leg{.runs = 1, .duration_ns = kUsualNs};
    for (int step = 0; step < 9; ++step) usual.learn({&phase, 1}, kUsualNs, {&leg, 1});
    leg.longest_ns = leg.duration_ns = phase.duration_ns = work.duration_ns + wait.duration_ns;
    leg.longest = std::make_shared<const Record>(
        Record{.duration_ns = leg.duration_ns, .chains = {Chain{{work, wait}}}});
    const StepJudge::Facts step{usual,           {&phase, 1}, {&leg, 1},
                                leg.duration_ns, work.node,   NodeSet::of_range({}, NodeId{1})};
    EXPECT_TRUE(StepJudge::judge(step).causes.empty()) << wait.op.name();
  }
}

// Rankings take the pauses from the generations, so the iterations must not hold them too.
TEST(StepJudge, FurtherIterationsAreChargedWithoutPausesThatEveryIterationHas) {
  const auto solve = [](std::uint32_t runs) {
    StepLeg leg{.runs = runs, .duration_ns = runs * 4 * kMilli};
    leg.causes = {{{.kind = CauseKind::relay, .duration_ns = runs * 3 * kMilli}}};
    return leg;
  };
  const StepLeg brief = solve(2);
  UsualStep usual;
  const StepPhase early{.runs = brief.runs, .duration_ns = brief.duration_ns};
  for (int step = 0; step < 9; ++step) usual.learn({&early, 1}, brief.duration_ns, {&brief, 1});

  const StepLeg leg = solve(6);
  const StepPhase phase{.runs = leg.runs, .duration_ns = leg.duration_ns};
  const auto causes = StepJudge::judge({usual, {&phase, 1}, {&leg, 1}, leg.duration_ns, {}}).causes;
  std::map<CauseKind, Nanos> charged_ns;
  for (const CauseSum& sum : causes) charged_ns[sum.cause.kind] += sum.cause.excess_ns();
  EXPECT_EQ(charged_ns[CauseKind::op], 4 * kMilli);
}

}  // namespace
}  // namespace lastin
