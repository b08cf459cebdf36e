// Which generations are walked: few however noisy the job, and yet all that lost time.
#include <gmock/gmock.h>

#include "mpi_sim/kept_run.h"
#include "mpi_sim/sound_job.h"

namespace lastin::mpi_sim {
namespace {

using agent::Need;
using agent::WalkLottery;

constexpr double walks_a_second(Need need) { return WalkLottery::kWalksASecond[raw(need)]; }

Scenario summing_every(Nanos step_ns, std::uint32_t calls, Nanos for_ns) {
  Scenario scenario{.ranks = 8, .ranks_per_host = 2, .jitter = 0.01};
  scenario.step.assign(calls, {Verb::sendrecv, step_ns / calls});
  scenario.step.back().verb = Verb::allreduce;
  scenario.steps = static_cast<std::uint32_t>(for_ns / step_ns);
  return scenario;
}

// Of all barriers, once the budget that was saved up has gone.
double walk_rate(const SoundJob& run) {
  constexpr Nanos kFromNs = 5 * kSecond;
  double walks = 0;
  for (const auto& [id, log] : run.ledger.logs()) {
    for (const Record& record : log.records)
      walks += record.triggered_ns > kFromNs && !is_row(record) ? 1 : 0;
  }
  return walks * kSecond / static_cast<double>(run.execution.end().ns - kFromNs);
}

TEST(Chains, AreInEveryGenerationAtFortyASecond) {
  const SoundJob run(summing_every(25 * kMilli, 5, 20 * kSecond));
  EXPECT_EQ(std::ranges::count_if(run.ledger.world().records, is_row), 0);
}

TEST(Chains, AreAsFewAtAnyRateAndOnManyBarriers) {
  for (const Nanos step_ns : {2'500 * kMicro, 250 * kMicro}) {
    for (const std::uint32_t copies : {0U, 7U}) {
      Scenario scenario = summing_every(step_ns, 1, 10 * kSecond);
      scenario.ranks = 4;
      scenario.splits.resize(copies);
      for (std::uint32_t communicator = 1; communicator <= copies; ++communicator) {
        scenario.prologue.push_back({Verb::split, kMicro, communicator});
        scenario.step.push_back({Verb::allreduce, step_ns, communicator});
      }
      scenario.steps /= copies + 1;
      EXPECT_THAT(walk_rate(SoundJob(scenario)), testing::AllOf(testing::Gt(30), testing::Lt(60)))
          << step_ns << " ns, " << copies;
    }
  }
}

TEST(Chains, ThatAreSamplesStandForAsManyAsWereNotWalked) {
  Scenario scenario = summing_every(kMilli, 1, 30 * kSecond);
  scenario.ranks = 2;
  for (std::uint32_t call = 1'000; call < scenario.steps; call += 5)
    scenario.uneven_ns[{call, call % 2}] = (100 + call % 7 * 30) * kMicro;
  const SoundJob run(scenario);
  std::array<double, 2> rows{};  // Ordinary ones, and those that were not examined.
  std::array<double, 2> stood_for{};
  for (const Record& record : run.ledger.world().records) {
    if (is_row(record)) ++rows.at(record.unexamined ? 1 : 0);
    stood_for.at(record.among_ordinary ? 0 : 1) += record.stands_for - 1;
  }
  for (std::size_t i = 0; i < rows.size(); ++i) {
    EXPECT_GT(rows.at(i), 3'000);
    EXPECT_NEAR(stood_for.at(i), rows.at(i), rows.at(i) / 10);
  }
}

// A tenth of the generations lose up to 0.8 ms, which is some 350 a second.
TEST(Chains, StayFewInANoisyJobAndGoToTheLargestLosses) {
  Scenario scenario = summing_every(250 * kMicro, 1, 10 * kSecond);
  sim::Random random(1);
  for (std::uint32_t call = 500; call < scenario.steps; ++call) {
    const auto rank = static_cast<std::uint32_t>(random.up_to(7));
    if (call % 500 == 0) {
      scenario.delays.push_back({call, rank, DelayKind::extra_work, 1'100 * kMicro});
    } else if (random.up_to(9) == 0) {
      scenario.uneven_ns[{call, rank}] = static_cast<Nanos>(30 + random.up_to(770)) * kMicro;
    }
  }
  const SoundJob run(scenario);
  EXPECT_LT(walk_rate(run), 1.2 * (walks_a_second(Need::none) + walks_a_second(Need::slight)));
  EXPECT_EQ(run.findings.named, scenario.delays.size());
  std::array<double, 2> walked{};  // Of the lesser half, and of the greater.
  for (const auto& [at, length_ns] : scenario.uneven_ns) {
    const Record& record = run.ledger.world().records.at(at.first);
    EXPECT_TRUE(record.cause || record.unexamined) << at.first;
    walked.at(length_ns > 415 * kMicro ? 1 : 0) += record.cause ? 1 : 0;
  }
  EXPECT_GT(walked[1], 2 * walked[0]);
}

TEST(Chains, NameEveryDelayWhereEveryFourthGenerationLosesAMillisecond) {
  Scenario scenario = summing_every(250 * kMicro, 1, 3 * kSecond);
  for (std::uint32_t call = 500; call < scenario.steps; call += 4)
    scenario.delays.push_back({call, call / 4 % 8, DelayKind::extra_work, kMilli});
  const SoundJob run(scenario);
  EXPECT_EQ(run.findings.named, scenario.delays.size());
  EXPECT_LT(walk_rate(run), 500 + 2 * walks_a_second(Need::none));
}

// All ranks' work before the sum varies by 10 ms, and seven barriers share the budget.
Scenario with_delays_within_the_spread(DelayKind kind, Nanos delay_ns, std::uint32_t steps) {
  Scenario scenario{.ranks = 4,
                    .step = {{Verb::sendrecv, 300 * kMicro},
                             {Verb::sendrecv, 20 * kMicro},
                             {Verb::sendrecv, 20 * kMicro},
                             {Verb::allreduce, 50 * kMicro}},
                    .steps = steps};
  scenario.splits.resize(6);
  for (std::uint32_t communicator = 1; communicator <= 6; ++communicator) {
    scenario.prologue.push_back({Verb::split, kMicro, communicator});
    scenario.step.push_back({Verb::allreduce, 5 * kMicro, communicator});
  }
  sim::Random random(2);
  for (std::uint32_t step = 0; step < steps; ++step) {
    scenario.common_ns[6 + 10 * step + 3] = static_cast<Nanos>(random.up_to(10'000)) * kMicro;
    if (step > 100 && step % 20 == 19)
      scenario.delays.push_back({6 + 10 * step, step / 20 % 4, kind, delay_ns});
  }
  return scenario;
}

TEST(Chains, NameADelayWithinItsGenerationsUsualSpread) {
  for (const DelayKind kind :
       {DelayKind::extra_work, DelayKind::stopped_at_work, DelayKind::preempted_at_work}) {
    const Scenario scenario = with_delays_within_the_spread(kind, 1'100 * kMicro, 2'000);
    const SoundJob run(scenario);
    EXPECT_EQ(run.findings.named, 7 * scenario.delays.size()) << int{raw(kind)};
    EXPECT_LT(walk_rate(run), 130);
  }
  // A walk can miss a sleep in a call, if a peer happens to post as it ends.
  const Findings asleep =
      judge(with_delays_within_the_spread(DelayKind::stopped_leaving, 1'100 * kMicro, 2'000));
  EXPECT_GE(100 * asleep.named, 98 * asleep.held_up);
}

// The generations are all alike, and yet each has waited for one rank.
TEST(Chains, NameADelayThatEachGenerationHasOnAnotherRank) {
  Scenario scenario = summing_every(300 * kMicro, 2, 600 * kMilli);
  for (std::uint32_t step = 0; step < scenario.steps; ++step)
    scenario.delays.push_back({2 * step, step % 8, DelayKind::extra_work, 5 * kMilli});
  EXPECT_EQ(SoundJob(scenario).findings.named, scenario.steps);
}

SoundJob cut_off_for(Nanos length_ns, bool wide_rings) {
  Scenario scenario = with_delays_within_the_spread(DelayKind::extra_work, 2 * kMilli, 7'000);
  scenario.conditions.faults = {
      {sim::FaultKind::cut, NodeId{1}, {}, {5 * kSecond}, {5 * kSecond + length_ns}}};
  scenario.wide_rings = wide_rings;
  scenario.some_go_unexamined = !wide_rings;
  return SoundJob(scenario);
}

TEST(Chains, OfABacklogHaveTheBudgetOfTheTimeThatItCovers) {
  const SoundJob run = cut_off_for(30 * kSecond, true);
  EXPECT_EQ(run.findings.dropped, 0);
  EXPECT_EQ(run.findings.named, 7 * run.execution.scenario().delays.size());
}

TEST(Chains, ThatWereOverwrittenMeanwhileDoNotReadAsOrdinary) {
  EXPECT_GT(cut_off_for(30 * kSecond, false).findings.unexamined, 0);
}

// Steps of 100 sums, in one of which a rank is a little slow before each. Another always is.
TEST(Chains, ThatAreSampledGiveAStepItsWholeCause) {
  constexpr std::uint32_t kSums = 100;
  constexpr std::uint32_t kSlowStep = 70;
  for (const Nanos spread_ns : {Nanos{0}, 400 * kMicro}) {
    Scenario scenario = summing_every(2 * kMilli, 3, 90 * kSums * 2 * kMilli);
    sim::Random random(3);
    for (std::uint32_t sum = 0; sum < scenario.steps; ++sum) {
      if (sum % kSums == 0) scenario.marks.emplace(3 * sum, Mark{sum / kSums});
      scenario.common_ns[3 * sum + 2] = static_cast<Nanos>(random.up_to(spread_ns));
      scenario.uneven_ns[{3 * sum + 1, 5}] = 100 * kMicro;
      if (sum / kSums == kSlowStep) scenario.uneven_ns[{3 * sum, 5}] = 300 * kMicro;
    }
    const Record step = steps_of(scenario).steps.at(kSlowStep);
    ASSERT_TRUE(step.cause);
    EXPECT_EQ(raw(step.cause->node), 5);
    EXPECT_THAT(std::string(step.cause->op.name()), testing::HasSubstr(function_of(0)));
    EXPECT_NEAR(step.cause->excess_ns(), 30 * kMilli, 6 * kMilli) << spread_ns;
  }
}

}  // namespace
}  // namespace lastin::mpi_sim
