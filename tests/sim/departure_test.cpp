// A node whose program ends early, while another's thread waits for it.
#include "program.h"

namespace lastin::oracle {
namespace {

class Departure : public Program {
 protected:
  Departure()
      : leaver_(static_cast<std::uint32_t>(random_.up_to(kNodes - 1))),
        waiter_(other_than(leaver_)) {}

  std::uint32_t other_than(std::uint32_t node) {
    return (node + 1 + static_cast<std::uint32_t>(random_.up_to(kNodes - 2))) % kNodes;
  }
  // A simulated thread cannot block, but its node takes it to.
  void wait(const Event& event) { EXPECT_THROW(runtimes_[waiter_].wait(event), std::logic_error); }

  void expect_failure(const std::string& what) {
    pass(10 * kSecond);
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      const auto& failure = simulation_.machine(NodeId{node})->failure();
      ASSERT_TRUE(failure) << "node " << node;
      EXPECT_EQ(failure.value().nodes.to_string(), std::to_string(leaver_));
      EXPECT_THAT(failure.value().sentence(), testing::HasSubstr(what));
    }
  }
  void expect_patience() {
    pass(20 * kSecond);
    EXPECT_FALSE(simulation_.machine(NodeId{waiter_})->failure());
  }

  // As far as `steps`, all at once. Returns the event of the last.
  Event spawn_steps(std::uint32_t node, const Barrier& barrier, std::uint64_t steps) {
    Event go;
    for (std::uint64_t step = 0; step < steps; ++step) {
      barrier.arrive(step, spend(node, "work", go, kMilli));
      go = barrier.triggered(step);
    }
    return go;
  }

  std::uint32_t leaver_;
  std::uint32_t waiter_;
};

TEST_P(Departure, FailsAWaitForAGenerationThatLacksIt) {
  const std::vector<Barrier> barriers = start_all();
  const std::uint64_t steps = random_.up_to(8);
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    const Event last = spawn_steps(node, barriers[node], node == leaver_ ? steps : 10);
    if (node == waiter_) wait(spend(node, "write", last, kMilli));
    if (node == leaver_ || (node != waiter_ && random_.up_to(1) == 0)) runtimes_[node].finish();
  }
  expect_failure(fmt::format("without arriving at generation {} of \"step\"", steps));
}

TEST_P(Departure, FailsAWaitForABarrierThatItNeverMade) {
  start_all();
  runtimes_[leaver_].finish();
  wait(runtimes_[waiter_].barrier("late", {.first_generation = 7}).triggered(7));
  expect_failure("generation 7 of \"late\"");
}

TEST_P(Departure, IsNamedThoughItsOwnOpsWaitForItsArrival) {
  const std::vector<Barrier> barriers = start_all();
  barriers[leaver_].arrive(1, spend(leaver_, "work", barriers[leaver_].triggered(0), kMilli));
  runtimes_[leaver_].finish();
  wait(barriers[waiter_].triggered(1));
  expect_failure("generation 0");
}

TEST_P(Departure, IsNamedForMailThatAnotherWasToPassOn) {
  start_all();
  std::uint32_t relay = other_than(leaver_);
  while (relay == waiter_) relay = other_than(leaver_);
  runtimes_[relay].send(waiter_, 4, {}, runtimes_[relay].receive(leaver_, 3));
  runtimes_[relay].finish();
  runtimes_[leaver_].finish();
  wait(runtimes_[waiter_].receive(relay, 4));
  expect_failure("the message with tag 3");
}

TEST_P(Departure, DoesNoHarmIfItHasArrivedAndAnUnseenThreadIsLate) {
  const std::vector<Barrier> barriers = start_all();
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    if (node == waiter_) continue;
    barriers[node].arrive(0);
    runtimes_[node].finish();
  }
  // Nobody waits for these.
  spend(waiter_, "never", runtimes_[waiter_].receive(leaver_, 0), 0);
  spend(waiter_, "never", barriers[waiter_].triggered(1), 0);
  wait(barriers[waiter_].triggered(0));
  expect_patience();
  barriers[waiter_].arrive(0);
  run_to_the_end();
  EXPECT_EQ(ledger_.log("step").records.size(), 1U);
}

TEST_P(Departure, IsNoneWhileAMessageCanStillWakeIt) {
  start_all();
  runtimes_[leaver_].send(waiter_, 1, {}, runtimes_[leaver_].receive(waiter_, 0));
  runtimes_[leaver_].finish();
  const Event answer = runtimes_[waiter_].receive(leaver_, 1);
  wait(answer);
  expect_patience();
  runtimes_[waiter_].send(leaver_, 0);
  run_to_the_end();
  EXPECT_TRUE(answer.triggered());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Departure, seeds(6));

}  // namespace
}  // namespace lastin::oracle
