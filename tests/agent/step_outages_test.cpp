// Steps across an agent's outage, and in a run whose last records come late.
#include "mpi_sim/job.h"
#include "steps_fixture.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

// Every tenth step is late on one rank, and one agent is away for a while.
struct JobWithOutage {
  static constexpr std::uint32_t kSteps = 400;
  static constexpr Nanos kLateNs = 80 * kMilli;

  JobWithOutage(std::uint64_t seed, Verb verb, bool marked) {
    sim::Random random(seed);
    Scenario scenario{.ranks = 6,
                      .ranks_per_host = 2,
                      .step = {{verb, 20 * kMilli}, {verb, kMilli}, {verb, kMilli}},
                      .steps = kSteps,
                      .jitter = 0.001};
    for (std::uint32_t step = 1; step <= kSteps; ++step) {
      if (marked) scenario.marks.emplace(3 * (step - 1), Mark{step});
      if (step % 10 == 5)
        scenario.delays.push_back({3 * (step - 1), step / 10 % 6, DelayKind::extra_work, kLateNs});
    }
    // Some begin before the first marks are saved, and some last beyond the job.
    const SimTime from{seed % 4 == 0 ? random.up_to(400 * kMilli) : random.up_to(10 * kSecond)};
    const SimTime to = from + 3 * kSecond + random.up_to(2 * kSecond);
    const sim::FaultKind kind = random.up_to(1) == 0 ? sim::FaultKind::cut : sim::FaultKind::pause;
    scenario.conditions.faults = {{kind, scenario.agent(random.up_to(2)), {}, from, to}};
    std::vector<AgentKill> kills;
    if (seed % 3 == 2)
      kills.push_back({scenario.agent(random.up_to(2)), from + random.up_to(to - from)});
    const Execution execution(scenario);
    KeptRun run;
    EXPECT_TRUE(Job(execution, run, {.spills = true, .kills = kills}).finish());
    kept = run.steps();
  }

  void expect_right_or_dropped() const {
    EXPECT_EQ(kept.steps.size() + kept.dropped.size(), kSteps);
    EXPECT_GT(kept.steps.size(), kSteps / 2);
    for (const Record& step : kept.steps) {
      SCOPED_TRACE(raw(step.generation));
      ASSERT_EQ(step.call.source(), "");
      ASSERT_NEAR(step.duration_ns, 22 * kMilli + (raw(step.generation) % 10 == 5 ? kLateNs : 0),
                  3 * kMilli);
    }
  }

  KeptSteps kept;
};

class StepsInAnOutage : public testing::TestWithParam<std::pair<Verb, bool>> {};

TEST_P(StepsInAnOutage, AreRightOrDropped) {
  for (std::uint64_t seed = 0; seed < seed_count(24) && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    JobWithOutage(seed, GetParam().first, GetParam().second).expect_right_or_dropped();
  }
}

INSTANTIATE_TEST_SUITE_P(Steps, StepsInAnOutage,
                         testing::Values(std::pair(Verb::allreduce, false),
                                         std::pair(Verb::allreduce, true),
                                         std::pair(Verb::sendrecv, true)));

class UnseenGenerations : public agent::StepsTest,
                          public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(UnseenGenerations, LeaveTheNumbersRightIfEachStepMakesAsMany) {
  const auto [first, count] = GetParam();
  for (int index = 0; index < 4 * 1'500; ++index) {
    const Nanos work_ns = index == 4 * 1'449 ? kSecond : index % 4 == 0 ? 100 * kMilli : kMilli;
    if (index < first || index >= first + count) {
      call("main:" + std::to_string(4 + index % 4) + " > MPI_Allreduce", work_ns);
    } else {
      lose_one();
    }
  }
  end();
  EXPECT_EQ(raw(std::ranges::max(kept.steps, {}, &Record::duration_ns).generation), 1'450U);
}

INSTANTIATE_TEST_SUITE_P(Steps, UnseenGenerations,
                         testing::Combine(testing::Values(400, 401, 403),
                                          testing::Values(1, 6, 5'003)));

using KilledEarly = agent::StepsTest;

// Its first steps alone pass for ten times as many.
TEST_F(KilledEarly, ARunHasNoGuessThatItsLastRecordsCouldChange) {
  const auto run_steps = [&](int count) {
    for (int n = 0; n < count; ++n) {
      call(kCfl, 400 * kMilli);
      solve(9 + n % 3, 10 * kMilli);
    }
  };
  run_steps(2);
  const std::unique_ptr<SavedRun> killed = store.saved();
  killed->broke_off = true;
  EXPECT_FALSE(first_rule(*killed));
  run_steps(6);
  EXPECT_EQ(end(), 8U);
}

}  // namespace
}  // namespace lastin::mpi_sim
