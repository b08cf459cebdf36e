// Walks between agents: how long they may take, and what they find early in a run.
#include <gmock/gmock.h>

#include "mpi_sim/sound_job.h"
#include "record/path_shares.h"

namespace lastin::mpi_sim {
namespace {

// Four hosts of one rank. A second communicator is used after each `sums` of the world's.
Scenario rare_communicator(std::uint32_t sums, std::uint32_t steps) {
  Scenario scenario{.ranks = 4, .splits = {{1}}, .prologue = {{Verb::split, kMilli, 1}}};
  scenario.step.assign(sums, {Verb::allreduce, 600 * kMicro});
  scenario.step.push_back({Verb::allreduce, 600 * kMicro, 1});
  scenario.steps = steps;
  scenario.jitter = 0.8;
  return scenario;
}

// The longest time from a trigger of that communicator until its root hands the record over.
Nanos longest_lag_ns(const Scenario& scenario) {
  const Execution execution(scenario);
  Ledger ledger;
  Job job(execution, ledger);
  const BarrierId rare{hash_name("world.dup0")};
  Nanos longest_ns = 0;
  std::size_t seen = 0;
  bool ended = false;
  for (SimTime now; !ended && now < execution.end() + 20 * kSecond; now = now + 10 * kMilli) {
    ended = job.run_until(now);
    if (!ledger.logs().contains(rare)) continue;
    for (const auto& records = ledger.logs().at(rare).records; seen < records.size(); ++seen) {
      longest_ns = std::max(longest_ns, job.run_time_ns(now) - records[seen].triggered_ns);
    }
  }
  const Findings findings = judge(execution, job, ledger);
  EXPECT_THAT(findings.complaints, testing::IsEmpty());
  EXPECT_GT(seen, 0);
  EXPECT_EQ(findings.named, findings.held_up);
  EXPECT_GE(findings.held_up, 2 * scenario.delays.size());
  return longest_ns;
}

// The rest of the promised second is for the store.
constexpr Nanos kLongestLagNs = 700 * kMilli;

// On full nodes an agent may wait milliseconds for a core at each message.
TEST(AgentWalk, OneThatCrossesManyGenerationsOnSlowLinksIsSoonOverAndFindsItsDelay) {
  for (const Nanos latency_ns : {500 * kMicro, 5 * kMilli}) {
    Scenario scenario = rare_communicator(1'000, 8);
    scenario.conditions.links.latency_ns = latency_ns;
    // At the far ends of their generations.
    scenario.delays = {{6'020, 2, DelayKind::extra_work, 30 * kMilli},
                       {7'020, 1, DelayKind::stopped_at_work, 30 * kMilli}};
    EXPECT_LT(longest_lag_ns(scenario), kLongestLagNs) << latency_ns;
  }
}

// An agent holds walks back while a name is being granted, or a new op has no baseline.
TEST(AgentWalk, OneIsNotHeldBackAnewOnEachHost) {
  Scenario scenario = rare_communicator(20, 1);
  const std::vector<Statement> round = std::exchange(scenario.step, {{Verb::allreduce, kMilli}});
  for (std::uint32_t made = 2; made < 80; ++made) {
    scenario.splits.push_back({4, false, "part" + std::to_string(made)});
    scenario.prologue.push_back({Verb::split, kMilli, made});
    scenario.prologue.insert(scenario.prologue.end(), round.begin(), round.end());
  }
  EXPECT_LT(longest_lag_ns(scenario), kLongestLagNs);
}

// A lopsided link puts a host's first estimate of the time off by 1.6 ms, which is most of a delay.
TEST(AgentWalk, AnEarlyDelayIsNamedAfterPoorFirstRoundTrips) {
  for (std::uint32_t setting = 0; setting < 2 * 4 * 4 * 5; ++setting) {
    const std::uint32_t steps = setting % 2 == 0 ? 4 : 70;  // Too few for a baseline, or enough.
    const NodeId lopsided{setting / 2 % 4};
    Scenario scenario{.ranks = 4, .step = {{Verb::allreduce, 20 * kMicro}}, .steps = steps};
    scenario.conditions.faults = {
        {sim::FaultKind::slow, lopsided, {}, {-kSecond}, {kSecond}, 3'200 * kMicro}};
    scenario.delays = {
        {steps - 2, setting / 8 % 4, static_cast<DelayKind>(setting / 32), 1'800 * kMicro}};
    EXPECT_EQ(SoundJob(scenario).findings.named, 1) << setting;
  }
}

TEST(AgentWalk, TimeThatLastinTookIsPutOnLastinAndNotOnTheOp) {
  for (const bool by_the_probe : {false, true}) {
    Scenario scenario{.ranks = 4, .step = {{Verb::allreduce, kMilli}}, .steps = 100, .jitter = 0};
    scenario.delays = {{90, 2, DelayKind::extra_work, 5 * kMilli, by_the_probe}};
    const Execution execution(scenario);
    Ledger ledger;
    ASSERT_TRUE(Job(execution, ledger).finish());
    const Record& record = ledger.logs().at(BarrierId{hash_name("world")}).records.at(90);
    ASSERT_TRUE(record.cause);
    EXPECT_EQ(record.cause->kind, by_the_probe ? CauseKind::profiler : CauseKind::op);
    EXPECT_EQ(record.cause->node, NodeId{2});
    EXPECT_NEAR(record.cause->excess_ns(), 5 * kMilli, 100 * kMicro);
    EXPECT_THAT(record.other_causes, testing::IsEmpty());
  }
}

// It is far less than a tenth of the op, which would otherwise pass for jitter.
TEST(AgentWalk, AStallIsNamedInALongOpWithNoBaseline) {
  Scenario scenario{.ranks = 4, .step = {{Verb::allreduce, 100 * kMilli}}, .jitter = 0};
  scenario.delays = {{0, 2, DelayKind::preempted_at_work, 2'500 * kMicro}};
  EXPECT_EQ(SoundJob(scenario).findings.named, 1);
}

// Messages take from 0.1 to 1.6 ms, so by its length alone the stalled call would pass for jitter.
TEST(AgentWalk, AStallIsNamedInACallThatVariesWidely) {
  Scenario scenario{.ranks = 4, .steps = 600, .jitter = 0, .ns_per_byte = 1};
  scenario.step = {{Verb::sendrecv, 200 * kMicro}, {Verb::allreduce, 200 * kMicro}};
  for (std::uint32_t step = 0; step < 590; ++step) {
    for (std::uint32_t rank = 0; rank < scenario.ranks; ++rank)
      scenario.uneven_bytes[{2 * step, rank}] = std::uint64_t{100'000} * (1 + step * 7 % 16);
  }
  scenario.delays = {{2 * 595, 2, DelayKind::stopped_leaving, 3 * kMilli}};
  scenario.delays[0].preempted = true;
  EXPECT_EQ(SoundJob(scenario).findings.named, 1);
}

// Each rank works through its own items, and now and then waits briefly for any message.
Scenario unordered_job(std::uint32_t ranks_per_host, std::uint32_t steps) {
  Scenario scenario{.ranks = 4, .ranks_per_host = ranks_per_host, .steps = steps};
  scenario.step.assign(400, {Verb::any, 200 * kMicro});
  for (std::size_t i = 49; i < 400; i += 50) scenario.step[i].call_ns = 400 * kMicro;
  scenario.step.push_back({Verb::allreduce, 200 * kMicro});
  return scenario;
}

// In a generation that is the only one of its kind, and in one that has a baseline.
TEST(AgentWalk, ABriefWaitForAnyMessageDoesNotHideWhyARankLags) {
  for (const DelayKind kind : {DelayKind::extra_work, DelayKind::stopped_at_work,
                               DelayKind::preempted_at_work, DelayKind::stopped_leaving}) {
    for (const auto& [ranks_per_host, step] : {std::pair(4U, 0U), {4U, 29U}, {1U, 0U}, {1U, 29U}}) {
      SCOPED_TRACE(testing::Message() << int{raw(kind)} << " " << ranks_per_host << " " << step);
      Scenario scenario = unordered_job(ranks_per_host, step + 1);
      scenario.delays = {{401 * step + 20, 2, kind, 50 * kMilli}};
      const SoundJob run(scenario);
      const Record& record = run.ledger.world().records.at(step);
      ASSERT_TRUE(record.cause);
      EXPECT_EQ(record.cause->node, NodeId{2});
      EXPECT_NEAR(record.cause->excess_ns(), 50 * kMilli, 2 * kMilli);
    }
  }
}

// Rank 2 loses time too, but then waits for rank 1, whose message it cannot do without.
TEST(AgentWalk, ALossThatAWaitAbsorbedIsNoCauseBesideWaitsForAnyMessage) {
  Scenario scenario = unordered_job(4, 30);
  scenario.step[30].verb = Verb::sendrecv;
  scenario.delays = {{401 * 29 + 20, 2, DelayKind::stopped_at_work, 20 * kMilli},
                     {401 * 29 + 21, 1, DelayKind::stopped_at_work, 50 * kMilli}};
  const SoundJob run(scenario);
  const Record& record = run.ledger.world().records.at(29);
  ASSERT_TRUE(record.cause);
  record.each_cause([](const Cause& cause) { EXPECT_EQ(cause.node, NodeId{1}); });
}

// Two models of two ranks each sum by themselves, and then exchange. The second one's delay is over
// before the first one's sum, and holds up its next.
TEST(AgentWalk, ACoupledModelsDelayBeforeThePreviousTriggerIsTheCause) {
  for (const std::uint32_t ranks_per_host : {4U, 1U}) {
    const SoundJob run({.ranks = 4,
                        .ranks_per_host = ranks_per_host,
                        .splits = {{2}},
                        .prologue = {{Verb::split, kMilli, 1}},
                        .step = {{Verb::reduce, kMilli, 1},
                                 {Verb::allreduce, 20 * kMilli, 1},
                                 {Verb::sendrecv, 100 * kMicro, 0, 2}},
                        .steps = 50,
                        .jitter = 0.01,
                        .delays = {{1 + 3 * 40, 3, DelayKind::extra_work, 8 * kMilli}}});
    const auto& first_model = run.ledger.logs().at(BarrierId{hash_name("world.split0.rank0")});
    const std::optional<Cause>& cause = first_model.records.at(41).cause;
    ASSERT_TRUE(cause);
    EXPECT_EQ(cause->node, NodeId{3});
    EXPECT_NEAR(cause->excess_ns(), 8 * kMilli, 500 * kMicro);
  }
}

// They couple after every few steps, and all steps end at one place. Each delay is charged once.
TEST(AgentWalk, ACoupledModelsDelayIsTheCauseWhereverInTheIntervalItLies) {
  for (const std::uint32_t ranks_per_host : {4U, 2U, 1U}) {
    for (const std::uint32_t interval : {4U, 12U}) {
      Scenario scenario{.ranks = 4,
                        .ranks_per_host = ranks_per_host,
                        .splits = {{2}},
                        .prologue = {{Verb::split, kMilli, 1}},
                        .step = {{Verb::reduce, 4 * kMilli, 1},
                                 {Verb::allreduce, 2 * kMilli, 1},
                                 {Verb::sendrecv, 10 * kMicro, 0, 2}},
                        .jitter = 0.01};
      const auto is_late = [](std::uint32_t turn) { return turn >= 10 && turn % 3 != 0; };
      for (std::uint32_t turn = 0; turn < 24; ++turn, scenario.order.push_back(2)) {
        for (std::uint32_t step = 0; step < interval; ++step) {
          const auto call = static_cast<std::uint32_t>(1 + scenario.order.size());
          if (is_late(turn) && step == turn % 4)
            scenario.delays.push_back({call, 3, DelayKind::extra_work, 12 * kMilli});
          scenario.order.insert(scenario.order.end(), {0, 1});
        }
      }
      const Execution execution(scenario);
      Ledger ledger;
      ASSERT_TRUE(Job(execution, ledger).finish());
      const auto& waiter = ledger.logs().at(BarrierId{hash_name("world.split0.rank0")});
      for (std::uint32_t turn = 10; turn < 23; ++turn) {
        Nanos late_ns = 0;
        waiter.records.at((turn + 1) * interval).each_cause([&](const Cause& cause) {
          EXPECT_TRUE(cause.charged_to_node() && cause.node == NodeId{3}) << turn;
          late_ns += cause.excess_ns();
        });
        EXPECT_NEAR(late_ns, is_late(turn) ? 12 * kMilli : 0, kMilli) << turn;
      }
    }
  }
}

// The first model waits in every step. The second has a delay, and three steps later its solver
// takes further turns.
TEST(AgentWalk, ADelayThatACouplingHasHadInFullIsNoCauseOfALaterWait) {
  for (const std::uint32_t ranks_per_host : {4U, 1U}) {
    Scenario scenario{.ranks = 4,
                      .ranks_per_host = ranks_per_host,
                      .splits = {{2}},
                      .prologue = {{Verb::split, kMilli, 1}},
                      .step = {{Verb::reduce, 10 * kMicro, 1},
                               {Verb::allreduce, 2 * kMilli, 1},
                               {Verb::sendrecv, 10 * kMicro, 0, 2}},
                      .jitter = 0.01,
                      .programs = 2};
    for (std::uint32_t step = 0; step < 60; ++step) {
      for (std::uint32_t turn = 0; turn < (step == 43 ? 10 : 4); ++turn) {
        const auto call = static_cast<std::uint32_t>(1 + scenario.order.size());
        for (const std::uint32_t rank : {2, 3}) scenario.uneven_ns[{call, rank}] = 2 * kMilli;
        if (step == 40 && turn == 3)
          scenario.delays.push_back({call, 3, DelayKind::extra_work, 20 * kMilli});
        scenario.order.push_back(0);
      }
      scenario.order.insert(scenario.order.end(), {1, 2});
    }
    const Execution execution(scenario);
    Ledger ledger;
    ASSERT_TRUE(Job(execution, ledger).finish());
    const auto& waiter = ledger.logs().at(BarrierId{hash_name("world.split0.rank0")});
    const Cause delay = waiter.records.at(41).cause.value();
    EXPECT_NEAR(delay.excess_ns(), 20 * kMilli, kMilli);
    const Record& later = waiter.records.at(44);
    EXPECT_GT(later.duration_ns, later.usual_ns.value() + 10 * kMilli);
    const auto is_the_delay = [&](const Link& link) {
      return link.node == delay.node && link.op_id == delay.op_id;
    };
    EXPECT_TRUE(std::ranges::none_of(later.chains.at(0).links, is_the_delay));
  }
}

TEST(AgentWalk, ARankIsChargedOnlyWhatItHadBeyondADelayOfAll) {
  for (const Nanos own_ns : {5 * kMilli, 20 * kMilli, 100 * kMilli}) {
    for (const std::uint32_t ranks_per_host : {4U, 2U, 1U}) {
      const SoundJob run({.ranks = 4,
                          .ranks_per_host = ranks_per_host,
                          .step = {{Verb::allreduce, 5 * kMilli}},
                          .steps = 60,
                          .jitter = 0.01,
                          .delays = {{50, 2, DelayKind::extra_work, own_ns}},
                          .common_ns = {{50, 30 * kMilli}}});
      std::map<CauseScope, Nanos> charged_ns;
      run.ledger.world().records.at(50).each_cause(
          [&](const Cause& cause) { charged_ns[cause.scope] += cause.excess_ns(); });
      EXPECT_NEAR(charged_ns[CauseScope::node], own_ns, kMilli) << ranks_per_host;
      EXPECT_NEAR(charged_ns[CauseScope::all], 30 * kMilli, kMilli) << ranks_per_host;
    }
  }
}

// Keeps only the path's totals.
struct PathTotalsSink final : RecordSink {
  using RecordSink::append;
  void open(BarrierId /*barrier*/, const BarrierInfo& /*info*/) override {}
  void append(BarrierId /*barrier*/, Record /*record*/) override {}
  void drop(BarrierId /*barrier*/, Generation /*generation*/, const std::string&) override {}
  void close(BarrierId /*barrier*/, const std::string& /*failure*/) override {}
  void waiting_for(BarrierId /*barrier*/, Generation /*open*/, const NodeSet&) override {}
  void silent(const Silence& /*silence*/) override {}
  void add_totals(const TotalsWindow& window) override {
    if (!window.path) return;
    for (const PathTotals& row : window.path->rows) {
      PathShare& share = shares.at(window.path->kinds[row.op], row.node, window.ops[row.op]);
      share.runs += static_cast<double>(row.runs);
      share.path_ns += static_cast<double>(row.path_ns + row.caused_ns);
    }
  }

  PathShares shares;
};

PathShares path_of(const Scenario& scenario) {
  const Execution execution(scenario);
  PathTotalsSink sink;
  EXPECT_TRUE(Job(execution, sink).finish());
  return std::move(sink.shares);
}

// Few of its generations are walked, and in those the slow rank is a cause.
TEST(AgentWalk, ASolversSlowRankKeepsItsTimeInTheGenerationsThatAreNotWalked) {
  Scenario scenario{.ranks = 3,
                    .ranks_per_host = 3,
                    .step = {{Verb::sendrecv, 100 * kMicro}, {Verb::allreduce, 20 * kMicro}},
                    .steps = 4'000};
  for (std::uint32_t step = 0; step < scenario.steps; ++step)
    scenario.delays.push_back({2 * step, 1, DelayKind::extra_work, 200 * kMicro});
  const PathShare most = std::ranges::max(path_of(scenario).all(), {}, &PathShare::path_ns);
  EXPECT_EQ(most.node, NodeId{1});
  EXPECT_NEAR(most.path_ns / most.runs, 300 * kMicro, 30 * kMicro);
}

// Its neighbour waits only 10 us for it, and then arrives last.
TEST(AgentWalk, ASolversSlowRankIsOnThePathThroughABriefWaitBetweenHosts) {
  Scenario scenario{.ranks = 4,
                    .step = {{Verb::sendrecv, 20 * kMicro}, {Verb::allreduce, 20 * kMicro}},
                    .steps = 4'000};
  for (std::uint32_t step = 0; step < scenario.steps; ++step)
    scenario.delays.push_back({2 * step, 1, DelayKind::extra_work, 10 * kMicro});
  const PathShare most = std::ranges::max(path_of(scenario).all(), {}, &PathShare::path_ns);
  EXPECT_EQ(most.node, NodeId{1});
  EXPECT_NEAR(most.path_ns / scenario.steps, 30 * kMicro, 3 * kMicro);
}

// In each of these, delays of ranks outside a communicator hold up two of its generations.
TEST(AgentWalk, ADelayThatReachesABarrierTwiceIsChargedOnce) {
  for (const std::uint32_t seed : {412, 856, 2'487}) {
    const SoundJob run(random_scenario(seed, 2 + seed * 7 % 24, 30'000,
                                       seed % 2 == 0 ? Weather::calm : Weather::rough));
    EXPECT_GT(run.findings.named, 0);
  }
}

TEST(AgentWalk, BriefCollectivesAreNoMessages) {
  const PathShares shares = path_of({.ranks = 2,
                                     .ranks_per_host = 2,
                                     .step = {{Verb::allreduce, kMicro}},
                                     .steps = 5'000,
                                     .fabric_ns = kMicro});
  for (const PathShare& share : shares.all()) EXPECT_NE(share.kind, PathKind::message);
}

}  // namespace
}  // namespace lastin::mpi_sim
