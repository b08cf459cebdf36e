// Cases that a workload file cannot express, as programs on the public API.
#include <fmt/format.h>

#include <thread>

#include "program.h"

namespace lastin::oracle {
namespace {

TEST_P(Program, AllSubscribersGetTheSameWinnersAsGenerationsPass2To32) {
  options_.first_generation = (std::uint64_t{1} << 32) - 50;
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    const Barrier barrier = runtimes_[node].barrier("step", options_);
    const Event start = runtimes_[node].start();
    if (node < kMembers) step_through(node, barrier, start, options_.first_generation, 100, kMilli);
    watch(node, barrier, options_.first_generation, 100);
  }
  run_to_the_end();
  expect_winners(0, 100);
  EXPECT_EQ(raw(ledger_.log("step").records.back().generation), (std::uint64_t{1} << 32) + 49);
}

TEST_P(Program, SoDoThoseThatSubscribeAsItTriggersOr10000GenerationsLate) {
  constexpr std::uint64_t kGenerations = 10'100;
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    if (node < kMembers) {
      const Barrier barrier = runtimes_[node].barrier("step", options_);
      step_through(node, barrier, runtimes_[node].start(), 0, kGenerations, 10 * kMicro);
    } else {
      runtimes_[node].start();
    }
  }
  // The first join while generations trigger every few microseconds, the last after 10,000.
  for (std::uint32_t node = kMembers; node < kNodes; ++node) {
    const std::uint64_t behind = node + 2 < kNodes ? node - kMembers : 10'000;
    while (ledger_.logs.empty() || ledger_.log("step").count() < behind) {
      simulation_.run_until(simulation_.now() + random_.up_to(50 * kMicro));
      ASSERT_LT(simulation_.now().ns, 60 * kSecond);
    }
    watch(node, runtimes_[node].barrier("step", options_), 0, kGenerations);
  }
  run_to_the_end();
  expect_winners(kMembers, kGenerations);
}

// Each arrival is made at the start. Its precondition is an op here, or a message from elsewhere.
TEST_P(Program, AnArrivalMadeEarlyIsBlamedOnWhatItsPreconditionWaitedFor) {
  const std::uint32_t culprit = pick(0, kNodes - 1);
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    Runtime& runtime = runtimes_[node];
    const Barrier own = runtime.barrier("own");
    const Barrier mailed = runtime.barrier("mailed");
    Event after = runtime.start();
    for (std::uint64_t step = 0; step <= kSettled; ++step) {
      const bool late = node == culprit && step == kSettled;
      const Event done = spend(node, "work", after, (late ? 9 : 5) * kMilli);
      own.arrive(step, done);
      runtime.send((node + 7) % kNodes, 1, {}, done);
      mailed.arrive(step, runtime.receive((node + kNodes - 7) % kNodes, 1));
      after = mailed.triggered(step);
    }
  }
  run_to_the_end();
  const Record& own = ledger_.log("own").records.at(kSettled);
  const Record& mailed = ledger_.log("mailed").records.at(kSettled);
  EXPECT_EQ(raw(own.ready_last), culprit);
  EXPECT_EQ(raw(mailed.ready_last), (culprit + 7) % kNodes);
  EXPECT_TRUE(blames(own, CauseKind::op, culprit, "work"));
  EXPECT_TRUE(blames(mailed, CauseKind::op, culprit, "work"));
}

// The last node has made other calls every 4 us, the latest just before all the others arrive.
TEST_P(Program, AnArrivalFromTheOwnThreadIsReadyAtThatCallAndNoEarlierOne) {
  const std::vector<Barrier> barriers = start_all();
  const std::uint32_t last = pick(1, kNodes - 1);
  for (std::uint64_t step = 0; step < 20; ++step) {
    pass(kMilli);
    for (std::uint64_t call = 0; call <= step % 8; ++call) {
      pass(4 * kMicro);
      if (step % 2 == 0) runtimes_[last].send(0, step);
      if (step % 2 == 1) spend(last, "next", barriers[last].triggered(step), 0);
    }
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      if (node != last) barriers[node].arrive(step);
    }
    pass(3 * kMicro);
    barriers[last].arrive(step);
  }
  run_to_the_end();
  for (const Record& record : ledger_.log("step").records) {
    EXPECT_TRUE(raw(record.ready_last) == last || record.ties.contains(NodeId{last}));
    // Its own link says when it was ready, whatever the clocks leave open.
    const auto own = std::ranges::find(record.chains, NodeId{last},
                                       [](const Chain& chain) { return chain.links.at(0).node; });
    if (own == record.chains.end()) continue;
    EXPECT_NEAR(own->links.at(0).duration_ns, 3 * kMicro, 10) << describe(record);
  }
  EXPECT_EQ(ledger_.log("step").records.size(), 20U);
}

// The threads poll for the trigger, so a slow op makes the next stretch of every one of them long.
TEST_P(Program, TheOwnThreadIsTheCauseWhenItIsSlowButNotWhenItOnlyWaited) {
  const std::vector<Barrier> barriers = start_all();
  const std::uint32_t culprit = pick(0, kNodes - 1);
  constexpr std::uint64_t kSlowOp = 100;
  constexpr std::uint64_t kSlowThread = 110;
  for (std::uint64_t step = 0; step <= kSlowThread; ++step) {
    std::vector<Event> triggers;
    for (std::uint32_t turn = 1; turn <= kNodes; ++turn) {
      const std::uint32_t node = (culprit + turn) % kNodes;
      if (node == culprit && step == kSlowThread) pass(30 * kMilli);
      const bool slow = node == culprit && step == kSlowOp;
      barriers[node].arrive(step, spend(node, "work", {}, (slow ? 9 : 1) * kMilli));
      triggers.push_back(barriers[node].triggered(step));
    }
    poll(triggers);
  }
  run_to_the_end();
  const std::vector<Record>& records = ledger_.log("step").records;
  EXPECT_TRUE(blames(records.at(kSlowOp), CauseKind::op, culprit, "work"));
  EXPECT_FALSE(records.at(kSlowOp + 1).cause) << describe(records.at(kSlowOp + 1));
  ASSERT_TRUE(blames(records.at(kSlowThread), CauseKind::op, culprit, "(main)"));
  EXPECT_NEAR(records.at(kSlowThread).cause.value().excess_ns(), 30e6, 0.2e6);
}

// A second thread of each node spawns an op of its own now and then, which nothing waits for.
TEST_P(Program, ASecondThreadDoesNotHideTheDelayOfTheFirst) {
  const std::vector<Barrier> barriers = start_all();
  const std::uint32_t culprit = pick(0, kNodes - 1);
  constexpr std::uint64_t kSlow = 60;
  for (std::uint64_t step = 0; step <= kSlow; ++step) {
    std::vector<Event> triggers;
    for (std::uint32_t turn = 1; turn <= kNodes; ++turn) {
      const std::uint32_t node = (culprit + turn) % kNodes;
      for (int nap = 0; node == culprit && step == kSlow && nap < 20; ++nap) {
        pass(10 * kMilli);
        std::jthread([&] { spend(node, "log", {}, 0); });
      }
      barriers[node].arrive(step, spend(node, "work", {}, kMilli));
      triggers.push_back(barriers[node].triggered(step));
    }
    poll(triggers);
  }
  run_to_the_end();
  const Record& record = ledger_.log("step").records.at(kSlow);
  ASSERT_TRUE(blames(record, CauseKind::op, culprit, "(main)"));
  EXPECT_NEAR(record.cause.value().excess_ns(), 200e6, 1e6);
  for (const Link& link : record.chains.at(0).links) EXPECT_NE(link.op.name(), "log");
  EXPECT_EQ(record.chains.at(0).links.at(1).duration_ns / (10 * kMilli), 20);
}

// Totals are compared by label, so a node that makes fewer short calls must not seem slower.
TEST_P(Program, EachPlaceOfTheOwnThreadHasItsOwnLabel) {
  const std::vector<Barrier> barriers = start_all();
  pass(kMilli);
  runtimes_[0].send(1, 0);
  pass(kMilli);
  for (std::uint32_t node = kNodes; node-- > 0; pass(100 * kMicro)) barriers[node].arrive(0);
  run_to_the_end();
  const std::vector<Link>& links = ledger_.log("step").records.at(0).chains.at(0).links;
  EXPECT_EQ(links.at(0).op, Label("(main)", "after send, before step"));
  EXPECT_EQ(links.at(1).op, Label("(main)", "after start, before send"));
}

TEST_P(Program, TheOwnThreadsPlacesAreOneCause) {
  const std::vector<Barrier> barriers = start_all();
  for (std::uint64_t step = 0; step <= 40; ++step) {
    const Nanos stretch_ns = (step == 40 ? 11 : 1) * kMilli;
    pass(stretch_ns);
    for (Runtime& runtime : runtimes_) runtime.send(0, 0);
    pass(stretch_ns);
    for (const Barrier& barrier : barriers) barrier.arrive(step);
  }
  run_to_the_end();
  const Record& record = ledger_.log("step").records.at(40);
  EXPECT_NEAR(record.cause.value().excess_ns(), 20e6, 0.2e6);
  EXPECT_THAT(record.other_causes, testing::IsEmpty());
}

TEST_P(Program, ARecorderThatRunsOutOfMemoryDropsTheRestAndTheProgramGoesOn) {
  // Once for the record, and then for the first attempts to drop it.
  ledger_.fail_at(Generation{40}, 3);
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    const Barrier barrier = runtimes_[node].barrier("step", options_);
    const Event start = runtimes_[node].start();
    if (node < kMembers) step_through(node, barrier, start, 0, 200, kMilli);
    watch(node, barrier, 0, 200);
  }
  run_to_the_end();
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    EXPECT_FALSE(simulation_.machine(NodeId{node})->failure());
    EXPECT_EQ(winners_[node].size(), 200U);
  }
  const Ledger::Log& log = ledger_.log("step");
  EXPECT_EQ(log.records.size(), 40U);
  ASSERT_EQ(log.dropped.size(), 160U);
  EXPECT_THAT(log.dropped.rbegin()->second, testing::HasSubstr("bad_alloc"));
}

TEST_P(Program, AFailedOpFailsEveryNodeAndKeepsTheRecords) {
  const std::uint32_t culprit = pick(0, kNodes - 1);
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    const Barrier barrier = runtimes_[node].barrier("step", options_);
    const Event start = runtimes_[node].start();
    if (node < kMembers) step_through(node, barrier, start, 0, 100, kMilli);
    if (node != culprit) continue;
    spend(node, "checkpoint", barrier.triggered(49), 0,
          [] { throw std::runtime_error("the disk is full"); });
  }
  run_to_the_end();
  const auto names_it =
      testing::AllOf(testing::HasSubstr("node " + std::to_string(culprit)),
                     testing::HasSubstr("checkpoint"), testing::HasSubstr("the disk is full"));
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    const Failure& failure = simulation_.machine(NodeId{node})->failure().value();
    EXPECT_EQ(failure.nodes.to_string(), std::to_string(culprit));
    EXPECT_THAT(failure.sentence(), names_it);
  }
  EXPECT_GE(ledger_.log("step").count(), 50U);
  EXPECT_THAT(ledger_.log("step").closed.value(), names_it);
}

TEST_P(Program, EveryOpThatFailsInAStepIsNamedEverywhere) {
  // The second fails long after it has heard of the first.
  const std::array<std::uint32_t, 2> culprits{pick(0, 6), pick(7, kMembers - 1)};
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    const Barrier barrier = runtimes_[node].barrier("step", options_);
    const Event start = runtimes_[node].start();
    if (node < kMembers) step_through(node, barrier, start, 0, 100, kMilli);
    if (node != culprits[0] && node != culprits[1]) continue;
    const Event before =
        spend(node, "open", barrier.triggered(49), node == culprits[0] ? 0 : 50 * kMilli);
    spend(node, "read", before, 0, [node] { throw std::runtime_error(std::to_string(node)); });
  }
  run_to_the_end();
  const std::string both =
      fmt::format(R"(node {0} failed: op "read" threw: {0}; node {1} failed: op "read" threw: {1})",
                  culprits[0], culprits[1]);
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    EXPECT_EQ(simulation_.machine(NodeId{node})->failure().value().sentence(), both);
  }
  EXPECT_EQ(ledger_.log("step").closed.value(), both);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Program, seeds(2));

}  // namespace
}  // namespace lastin::oracle
