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

using OpsMs = std::vector<std::pair<std::string, Nanos>>;  // The latest first.
using ChargedMs = std::map<std::string, Nanos>;

// Each op was done sooner on the other ranks.
Record path_of(const OpsMs& ops, Nanos margin_ms) {
  Record record{.margin_ns = margin_ms * kMilli, .chains = {Chain{}}};
  for (const auto& [name, ms] : ops) {
    Link& link = record.chains[0].links.emplace_back(Link{{}, Label(name), {}, ms * kMilli});
    link.activity = std::make_shared<const Activity>(Activity{.peers_ns = 0});
    record.duration_ns += link.duration_ns;
  }
  return record;
}

Record with_delay(Record record, std::size_t link, Nanos delay_ms) {
  const Link& late = record.chains[0].links[link];
  record.cause = {.op = late.op,
                  .duration_ns = late.duration_ns,
                  .typical_ns = late.duration_ns - delay_ms * kMilli};
  return record;
}

// The usual path is 16 ms of dynamics, and then 4 ms of mixing that end at the sum.
ChargedMs charged_ms(const Record& record, Nanos usual_margin_ms = 0) {
  UsualStep usual;
  StepPhase phase{.runs = 1, .duration_ns = 20 * kMilli};
  StepLeg leg{.runs = 1, .duration_ns = phase.duration_ns};
  leg.longest =
      std::make_shared<const Record>(path_of({{"mixing", 4}, {"dynamics", 16}}, usual_margin_ms));
  for (int step = 0; step < 9; ++step) usual.learn({&phase, 1}, phase.duration_ns, {&leg, 1});
  if (record.cause) leg.causes = {{*record.cause}};
  leg.longest_ns = leg.duration_ns = phase.duration_ns = record.duration_ns;
  leg.longest = std::make_shared<const Record>(record);
  ChargedMs charged;
  for (const CauseSum& sum :
       StepJudge::judge({usual, {&phase, 1}, {&leg, 1}, leg.duration_ns, {}}).causes) {
    charged[std::string(sum.cause.op.name())] += sum.cause.excess_ns() / kMilli;
    EXPECT_EQ(sum.cause.runs, 1U);
  }
  return charged;
}

// An MPI call of the output's gives the mixing another name.
TEST(StepJudge, OneRanksOutputJustBeforeTheSumIsACauseAndTheOpBeforeItIsNone) {
  for (const Nanos ms : {3, 12}) {
    EXPECT_EQ(charged_ms(path_of({{"output", ms}, {"mixing 2", 4}, {"dynamics", 16}}, ms)),
              (ChargedMs{{"output", ms}}));
  }
  const Record late = path_of({{"output", 14}, {"mixing 2", 4}, {"dynamics", 16}}, 14);
  EXPECT_EQ(charged_ms(with_delay(late, 0, 2)), (ChargedMs{{"output", 14}}));
  // A call has only cut the mixing in two, and something else is slow.
  EXPECT_EQ(charged_ms(path_of({{"mixing 2", 2}, {"mixing 1", 2}, {"dynamics", 19}}, 3)),
            ChargedMs());
}

TEST(StepJudge, PeriodicWorkOfAllIsNotPutOnARankThatBeganItLate) {
  const OpsMs calm{{"radiation", 12}, {"mixing 2", 4}, {"dynamics", 16}};
  EXPECT_EQ(charged_ms(path_of(calm, 0)), ChargedMs());
  EXPECT_EQ(charged_ms(path_of(calm, 10), 10), ChargedMs());
  const ChargedMs only_the_delay{{"dynamics", 40}};
  const OpsMs at_the_end{{"radiation", 12}, {"mixing 2", 4}, {"dynamics", 56}};
  EXPECT_EQ(charged_ms(with_delay(path_of(at_the_end, 40), 2, 40)), only_the_delay);
  const OpsMs before_the_end{{"mixing 2", 4}, {"radiation", 12}, {"dynamics", 56}};
  EXPECT_EQ(charged_ms(with_delay(path_of(before_the_end, 0), 2, 40)), only_the_delay);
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

// A generation in which the last rank has some floats of 0.2 ms, and then 6 ms of other work.
class FurtherTurns : public testing::Test {
 protected:
  static Record with_floats(std::uint32_t last, int floats, Nanos margin_ns) {
    Record record{.ready_last = NodeId{last}, .margin_ns = margin_ns, .chains = {{}}};
    std::vector<Link>& links = record.chains[0].links;
    links = {{record.ready_last, Label("mixing"), OpId{}, 6 * kMilli}};
    links.insert(links.end(), floats, {record.ready_last, Label("float"), OpId{}, 200 * kMicro});
    links.push_back({record.ready_last, Label("physics"), OpId{}, 3 * kMilli});
    for (const Link& link : links) record.duration_ns += link.duration_ns;
    return record;
  }
  // Rank 2 loses 5 ms in that link.
  static Record delayed(Record record, std::size_t index) {
    Link& link = record.chains[0].links.at(index);
    record.cause = {.node = link.node,
                    .peer = link.node,
                    .op = link.op,
                    .duration_ns = link.duration_ns + 5 * kMilli,
                    .typical_ns = link.duration_ns,
                    .link = static_cast<std::uint32_t>(index)};
    link.duration_ns += 5 * kMilli;
    record.duration_ns += 5 * kMilli;
    return record;
  }
  static std::pair<CauseKind, CauseScope> floats_cause(const Record& ordinary, const Record& slow) {
    const auto leg_of = [](const Record& record) {
      StepLeg leg{.runs = 1, .duration_ns = record.duration_ns};
      leg.longest = std::make_shared<const Record>(record);
      leg.longest_ns = record.duration_ns;
      if (record.cause) leg.causes = {{*record.cause}};
      return std::pair(StepPhase{.runs = 1, .duration_ns = record.duration_ns}, leg);
    };
    UsualStep usual;
    const auto [usual_phase, usual_leg] = leg_of(ordinary);
    for (int step = 0; step < 9; ++step)
      usual.learn({&usual_phase, 1}, ordinary.duration_ns, {&usual_leg, 1});
    const auto [phase, leg] = leg_of(slow);
    const StepJudge::Facts step{usual, {&phase, 1}, {&leg, 1}, slow.duration_ns, slow.ready_last};
    for (const CauseSum& sum : StepJudge::judge(step).causes) {
      if (sum.cause.op.name() == "float") return {sum.cause.kind, sum.cause.scope};
    }
    throw std::runtime_error("the floats are no cause");
  }

  static constexpr std::pair kOfAll{CauseKind::op, CauseScope::all};
  static constexpr std::pair kOwn{CauseKind::op, CauseScope::node};
};

TEST_F(FurtherTurns, AreARanksOwnByWhatItsOwnLeadHasGrown) {
  const Record slow = with_floats(2, 35, 5 * kMilli);
  EXPECT_EQ(floats_cause(with_floats(1, 10, 4 * kMilli), slow), kOwn);
  EXPECT_EQ(floats_cause(with_floats(2, 10, 0), slow), kOwn);
  EXPECT_EQ(floats_cause(with_floats(2, 10, 4 * kMilli), slow), kOfAll);
}

TEST_F(FurtherTurns, AreTheOwnOfARankWhoseUsualLeadIsACauseToo) {
  const Record ordinary = delayed(with_floats(2, 10, 5 * kMilli), 0);
  EXPECT_EQ(floats_cause(ordinary, delayed(with_floats(2, 35, 10 * kMilli), 0)), kOwn);
  EXPECT_EQ(floats_cause(ordinary, delayed(with_floats(2, 35, 5 * kMilli), 0)), kOfAll);
}

TEST_F(FurtherTurns, AreNotARanksOwnByALeadThatItsDelayExplains) {
  const Record ordinary = with_floats(1, 10, 0);
  EXPECT_EQ(floats_cause(ordinary, delayed(with_floats(2, 35, 5 * kMilli), 0)), kOfAll);
  EXPECT_EQ(floats_cause(ordinary, delayed(with_floats(2, 35, 10 * kMilli), 0)), kOwn);
  // The others may have waited for that one in a halo before the loop.
  EXPECT_EQ(floats_cause(ordinary, delayed(with_floats(2, 35, 5 * kMilli), 36)).first,
            CauseKind::unknown);
}

}  // namespace
}  // namespace lastin
