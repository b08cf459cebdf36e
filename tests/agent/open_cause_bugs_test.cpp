// Programs whose answers are still wrong. Each test holds that the same program is judged right
// without its trigger, and records the rest for tests/e2e/known/test_simulated_causes.py.
#include <gtest/gtest.h>

#include "mpi_sim/judge.h"
#include "mpi_sim/kept_run.h"

namespace lastin::mpi_sim {
namespace {

// What ops are charged, in microseconds.
struct OpCharges {
  void add(const Record& record) {
    record.each_cause([&](const Cause& cause) {
      if (cause.kind != CauseKind::op) return;
      (cause.charged_to_node() ? to_ranks_us : to_all_us) +=
          static_cast<int>(cause.excess_ns() / kMicro);
    });
  }

  int to_ranks_us = 0;
  int to_all_us = 0;
};

OpCharges charges_of_step(const Scenario& scenario, std::size_t number) {
  OpCharges charges;
  charges.add(steps_of(scenario).steps.at(number - 1));
  return charges;
}

OpCharges charges_of_generations(const Scenario& scenario, std::string_view barrier,
                                 std::uint64_t first, std::uint64_t last = ~0ULL) {
  const Execution execution(scenario);
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger).finish());
  OpCharges charges;
  for (const Record& record : ledger.logs().at(BarrierId{hash_name(barrier)}).records) {
    if (first <= raw(record.generation) && raw(record.generation) <= last) charges.add(record);
  }
  return charges;
}

// Of four ranks and 120 marked steps. `add_step` puts each one's calls into its `order`.
Scenario marked_model(std::vector<Statement> statements, auto add_step) {
  Scenario scenario{.ranks = 4, .ranks_per_host = 4, .step = std::move(statements), .jitter = 0.02};
  for (std::uint32_t n = 1; n <= 120; ++n) {
    scenario.marks.emplace(scenario.order.size(), Mark{n});
    add_step(scenario, n);
  }
  return scenario;
}

void delay_next_work(Scenario& scenario, std::uint32_t rank, Nanos length_ns) {
  scenario.uneven_ns[{scenario.prologue.size() + scenario.order.size(), rank}] += length_ns;
}

TEST(OpenCauseBugs, ADelayInAShortStepOfALongCycle) {
  const auto charges = [](std::uint32_t ice_period, std::uint32_t radiation_period) {
    const auto add_step = [&](Scenario& scenario, std::uint32_t n) {
      if (n == 97) delay_next_work(scenario, 2, 6 * kMilli);
      scenario.order.push_back(0);
      if (n % ice_period == 0) scenario.order.push_back(1);
      if (n % radiation_period == 0) scenario.order.push_back(2);
      scenario.order.push_back(3);
    };
    return charges_of_step(marked_model({{Verb::sendrecv, 4 * kMilli},
                                         {Verb::sendrecv, 15 * kMilli},
                                         {Verb::sendrecv, 8 * kMilli},
                                         {Verb::allreduce, 3 * kMilli}},
                                        add_step),
                           97);
  };
  EXPECT_NEAR(charges(2, 3).to_ranks_us, 6'000, 1'000);
  RecordProperty("charged_us", charges(3, 4).to_ranks_us);
}

// Rank 0 yields its core in its wait, and is slow to get it back. Rank 1 has ended its own
// exchange.
TEST(OpenCauseBugs, APeerOfANonblockingExchange) {
  const auto charged_rank = [](bool peer_loses_its_core) {
    Scenario scenario{.ranks = 3, .ranks_per_host = 3, .steps = 200};
    scenario.step = {
        {Verb::post, 200 * kMicro}, {Verb::waitall, kMicro}, {Verb::allreduce, 200 * kMicro}};
    scenario.delays = {{3 * 150 + 1, 0, DelayKind::stopped_leaving, 5 * kMilli, false, true, 40}};
    if (peer_loses_its_core)
      scenario.delays.push_back(
          {3 * 150 + 2, 1, DelayKind::stopped_entering, 4'500 * kMicro, false, true});
    const Execution execution(scenario);
    Ledger ledger;
    EXPECT_TRUE(Job(execution, ledger).finish());
    return static_cast<int>(raw(ledger.world().records.at(150).cause.value().node));
  };
  EXPECT_EQ(charged_rank(false), 0);
  RecordProperty("charged_rank", charged_rank(true));
}

TEST(OpenCauseBugs, ARareLoopOfOneRankThatIsAloneOnItsHost) {
  const auto charges = [](std::uint32_t ranks_per_host) {
    const auto add_step = [&](Scenario& scenario, std::uint32_t n) {
      scenario.order.push_back(0);
      for (int piece = 0; n == 100 && piece < 20'000; ++piece) {
        delay_next_work(scenario, 0, 10 * kMicro);
        scenario.order.push_back(1);
      }
      scenario.order.push_back(2);
    };
    Scenario scenario = marked_model(
        {{Verb::sendrecv, 3 * kMilli}, {Verb::bcast, 100, 0, 0}, {Verb::allreduce, kMilli}},
        add_step);
    scenario.ranks_per_host = ranks_per_host;
    return charges_of_step(scenario, 100);
  };
  EXPECT_NEAR(charges(4).to_ranks_us, 200'000, 20'000);
  RecordProperty("charged_us", charges(1).to_ranks_us);
}

TEST(OpenCauseBugs, ADelayOfANestThatMetItsParentInTheSetUp) {
  const auto charges = [](std::uint32_t meetings) {
    Scenario scenario{
        .ranks = 4,
        .ranks_per_host = 4,
        .splits = {{2}},
        .step = {{Verb::allreduce, 7 * kMilli, 1}, {Verb::sendrecv, 10 * kMicro, 0, 2}},
        .jitter = 0.02};
    scenario.prologue.assign(meetings, {Verb::allreduce, 10 * kMicro});
    scenario.prologue.push_back({Verb::split, kMilli, 1});
    for (std::uint32_t n = 0; n < 60; ++n) {
      for (const std::uint32_t rank : {0, 1})
        delay_next_work(scenario, rank, n == 50 ? 10 * kMilli : 0);
      scenario.order.push_back(0);
      if (n % 4 == 0) scenario.order.push_back(1);
    }
    return charges_of_generations(scenario, "world.split0.rank0", 50, 50);
  };
  EXPECT_NEAR(charges(3).to_all_us, 10'000, 1'000);
  RecordProperty("on_one_rank_us", charges(10).to_ranks_us);
}

TEST(OpenCauseBugs, ASteadilySlowerMemberOfAnEnsembleThatKeepsMeeting) {
  const auto charged_us = [](bool meets) {
    Scenario scenario{.ranks = 8,
                      .ranks_per_host = 8,
                      .splits = {{4}},
                      .prologue = {{Verb::split, kMilli, 1}},
                      .step = {{Verb::allreduce, 10 * kMilli, 1}, {Verb::allreduce, 10 * kMicro}},
                      .jitter = 0.01};
    for (std::uint32_t n = 1; n <= 150; ++n) {
      for (const std::uint32_t rank : {6, 7}) delay_next_work(scenario, rank, 40 * kMilli);
      scenario.order.push_back(0);
      if (meets && n % 5 == 0) scenario.order.push_back(1);
    }
    const OpCharges charges = charges_of_generations(scenario, "world.split0.rank6", 100);
    return charges.to_ranks_us + charges.to_all_us;
  };
  EXPECT_EQ(charged_us(false), 0);
  RecordProperty("charged_us", charged_us(true));
}

TEST(OpenCauseBugs, UsualWorkBeforeFiveUnmarkedStages) {
  const auto charged_us = [](std::uint32_t stages) {
    Scenario scenario{.ranks = 4,
                      .ranks_per_host = 4,
                      .step = {{Verb::sendrecv, 4 * kMilli},
                               {Verb::sendrecv, 2 * kMilli},
                               {Verb::allreduce, 50 * kMicro},
                               {Verb::allreduce, kMilli}},
                      .jitter = 0.01};
    for (int step = 0; step < 100; ++step) {
      scenario.order.push_back(0);
      for (std::uint32_t stage = 0; stage < stages; ++stage)
        scenario.order.insert(scenario.order.end(), {1, 2});
      scenario.order.push_back(3);
    }
    const OpCharges charges = charges_of_generations(scenario, "world", 50);
    return charges.to_ranks_us + charges.to_all_us;
  };
  EXPECT_EQ(charged_us(4), 0);
  RecordProperty("charged_us", charged_us(5));
}

// Its messages are out, so the others end step 50 long before its last call.
TEST(OpenCauseBugs, ALaggingRankThatDiesInAStepWhoseFirstOpRunsAgain) {
  const auto whole_steps = [](std::uint32_t turns) {
    Scenario scenario{.ranks = 8,
                      .ranks_per_host = 8,
                      .step = {{Verb::post, 3 * kMilli}, {Verb::waitall, 3 * kMilli}},
                      .steps = 120 * turns};
    for (std::uint32_t n = 1; n <= 120; ++n)
      scenario.marks.emplace((n - 1) * 2 * turns, Mark{n, true});
    const std::uint32_t last_call = 50 * 2 * turns - 1;
    scenario.delays = {{last_call, 2, DelayKind::extra_work, 50 * kMilli}};
    scenario.sigterm = Execution(scenario).visit(last_call, 2).left + 1'500 * kMicro;
    return static_cast<int>(steps_of(scenario).steps.size());
  };
  EXPECT_EQ(whole_steps(1), 49);
  RecordProperty("whole_steps", whole_steps(2));
}

}  // namespace
}  // namespace lastin::mpi_sim
