// Much mail, and many arrivals: who is held back, who is blamed, and what is kept.
#include <ctime>

#include "program.h"

namespace lastin::oracle {
namespace {

// Node 2 is stopped before a long message to it leaves, or at some point of its way.
class PausedReceiver : public Program {
 protected:
  static constexpr sim::SimTime kSent{kSecond};

  PausedReceiver() : Program(paused()) {}

  static sim::SimulationConfig paused() {
    sim::SimulationConfig chosen = config();
    chosen.conditions.links.latency_ns = 50 * kMicro;
    const sim::SimTime from = kSent + (static_cast<Nanos>(GetParam() % 4) * 130 - 100) * kMicro;
    chosen.conditions.faults = {{.node = NodeId{2}, .from = from, .until = from + 60 * kMilli}};
    return chosen;
  }

  void expect_blamed(int letters, std::size_t bytes) {
    const Barrier step = runtimes_[2].barrier("alone", {.members = {{2, 2}}});
    start_all();
    Event last;
    for (int letter = 0; letter < letters; ++letter) last = runtimes_[2].receive(1, 0);
    step.arrive(0, spend(2, "unpack", last, 0));
    simulation_.run_until(kSent);
    for (int letter = 0; letter < letters; ++letter) {
      runtimes_[1].send(2, 0, std::vector<std::byte>(bytes));
      pass(2 * kMicro);
    }
    run_to_the_end();
    const Record& record = ledger_.log("alone").records.at(0);
    ASSERT_TRUE(blames(record, CauseKind::relay, 2));
    EXPECT_NEAR(record.cause.value().excess_ns(), 60e6, 1.5e6);
    EXPECT_THAT(record.other_causes, testing::IsEmpty());
  }
};

TEST_P(PausedReceiver, IsBlamedForALongMessage) { expect_blamed(1, 1 << 20); }
TEST_P(PausedReceiver, IsBlamedForManyShortMessages) { expect_blamed(400, 8); }

INSTANTIATE_TEST_SUITE_P(Seeds, PausedReceiver, seeds(8));

class Flow : public Program {};

// Each step's mail is just under the limit, and is asked for only once its sender is done.
TEST_P(Flow, MailThatWasAskedForNeverHoldsASenderBack) {
  constexpr std::uint64_t kSteps = 3;
  const Barrier sender = runtimes_[0].barrier("pair", {.members = {{0, 1}}});
  const Barrier receiver = runtimes_[1].barrier("pair", {.members = {{0, 1}}});
  start_all();
  const std::vector<std::byte> block(64 << 10);
  Event taken;
  for (std::uint64_t step = 0; step < kSteps; ++step) {
    sender.arrive(step, spend(0, "send", taken, 0, [&] {
                    for (int i = 0; i < 127; ++i) runtimes_[0].send(1, 0, block);
                  }));
    taken = runtimes_[0].receive(1, 1);
    receiver.arrive(step);
    spend(1, "take", receiver.triggered(step), kMilli, [&] {
      for (int i = 0; i < 127; ++i) runtimes_[1].receive(0, 0);
      runtimes_[1].send(0, 1);
    });
  }
  run_to_the_end();
  EXPECT_EQ(ledger_.log("pair").records.size(), kSteps);
}

TEST_P(Flow, ASenderThatIsHeldBackLeadsToWhatKeptTheReceiverFromAsking) {
  constexpr std::uint64_t kSteps = 40;
  const Barrier shipped = runtimes_[0].barrier("shipped", {.members = {{0, 0}}});
  start_all();
  const std::vector<std::byte> block(2 << 20);
  Event go;
  for (std::uint64_t step = 0; step < kSteps; ++step) {
    shipped.arrive(step,
                   spend(0, "ship", go, 20 * kMilli, [&] { runtimes_[0].send(1, 0, block); }));
    go = shipped.triggered(step);
  }
  const std::function<void(std::uint64_t)> write = [&](std::uint64_t step) {
    spend(1, "write", runtimes_[1].receive(0, 0), step == 30 ? kSecond : kMilli, [&, step] {
      if (step + 1 < kSteps) spend(1, "ask", {}, 0, [&, step] { write(step + 1); });
    });
  };
  write(0);
  run_to_the_end();
  EXPECT_TRUE(blames(std::ranges::max(ledger_.log("shipped").records, {}, &Record::duration_ns),
                     CauseKind::op, 1, "write"));
}

// Each op spawns the next, and so waits for no event that could be held back.
class Runaway : public Program {
 protected:
  explicit Runaway(const sim::SimulationConfig& chosen = config()) : Program(chosen) {}

  void run_ahead(int count, const std::function<void()>& body) {
    spend(0, "produce", {}, kMicro, [=, this] {
      body();
      if (++runs_ < count) run_ahead(count, body);
    });
  }
  void expect_mail_bounded(bool after_an_op) {
    start_all();
    const std::vector<std::byte> block(8 << 20);
    run_ahead(13, [&] {
      runtimes_[0].send(1, 0, block, after_an_op ? spend(0, "check", {}, 0) : Event());
    });
    pass(100 * kMilli);
    EXPECT_LE(runs_, 11);
    for (int letter = 0; letter < 13; ++letter) spend(1, "take", runtimes_[1].receive(0, 0), 0);
    run_to_the_end();
    EXPECT_EQ(runs_, 13);
  }

  int runs_ = 0;
};

TEST_P(Runaway, OpsThatSendAreHeldBack) { expect_mail_bounded(false); }
TEST_P(Runaway, OpsThatSendAfterAnEventAreHeldBack) { expect_mail_bounded(true); }

TEST_P(Runaway, AnOpThatTellsTheReceiverToAskIsNotHeldBack) {
  start_all();
  const std::vector<std::byte> block(8 << 20);
  Event sent;
  for (int letter = 0; letter < 9; ++letter) runtimes_[0].send(1, 0, block);
  pass(kMilli);
  spend(0, "ship", {}, 0, [&] {
    runtimes_[0].send(1, 0);
    sent = spend(0, "tell", {}, 0);
  });
  pass(kMilli);
  EXPECT_TRUE(sent.triggered());
}

TEST_P(Runaway, OpsGoOnWhenTheReceiverAsksOnlyAfterTheLastOfThem) {
  constexpr int kLetters = 12;
  start_all();
  const std::vector<std::byte> block(8 << 20);
  run_ahead(kLetters, [&] { runtimes_[0].send(1, runs_ + 1 == kLetters ? 1 : 0, block); });
  spend(1, "take", runtimes_[1].receive(0, 1), 0, [&] {
    for (int letter = 1; letter < kLetters; ++letter) runtimes_[1].receive(0, 0);
  });
  // While any node works, the receiver may only be late.
  spend(kNodes - 1, "other", {}, 3 * kSecond);
  for (Runtime& runtime : runtimes_) runtime.finish();
  pass(3 * kSecond);
  EXPECT_LT(runs_, kLetters);
  run_to_the_end();
  EXPECT_EQ(runs_, kLetters);
}

// Each asks for the other's mail only once its own sending op is done.
TEST_P(Runaway, AnExchangeOverTheFirstLimitGoesThroughAndThenIsNotHeldAgain) {
  constexpr int kSteps = 10;
  start_all();
  const std::vector<std::byte> field(5 << 20);
  const std::function<void(std::uint32_t, const Event&, int)> exchange =
      [&](std::uint32_t node, const Event& after, int step) {
        const Event packed = spend(node, "pack", after, 0, [&, node] {
          for (int i = 0; i < 3; ++i) runtimes_[node].send(1 - node, 0, field);
        });
        spend(node, "unpack", packed, 0, [&, node, step] {
          Event last;
          for (int i = 0; i < 3; ++i) last = runtimes_[node].receive(1 - node, 0);
          ++runs_;
          if (step + 1 < kSteps) exchange(node, last, step + 1);
        });
      };
  for (const std::uint32_t node : {0, 1}) exchange(node, {}, 0);
  for (Runtime& runtime : runtimes_) runtime.finish();
  pass(8 * kSecond);
  EXPECT_EQ(runs_, 2 * kSteps);
}

TEST_P(Runaway, AnOpThatArrivesFarAheadIsDoneIfTheBarrierWaitsForThat) {
  const Barrier alone = runtimes_[0].barrier("alone", {.members = {{0, 0}}});
  start_all();
  const Event triggered = alone.triggered(0);
  alone.arrive(0, spend(0, "ahead", {}, 0, [&] { alone.arrive(5'000); }));
  run_to_the_end();
  EXPECT_TRUE(triggered.triggered());
}

TEST_P(Runaway, OpsAreHeldBackForAReceiverThatMayBePollingAndMayBeLate) {
  const Barrier pair = runtimes_[0].barrier("pair", {.members = {{0, 1}}});
  runtimes_[1].barrier("pair", {.members = {{0, 1}}});
  start_all();
  run_ahead(100, [&] { pair.arrive(1'000ULL * runs_); });
  for (Runtime& runtime : runtimes_) {
    if (runtime.node() != 1) runtime.finish();
  }
  pass(20 * kSecond);
  EXPECT_EQ(runs_, 68);
  pass(20 * kSecond);
  EXPECT_EQ(runs_, 100);
}

// No program has called finish() or wait(), as if each blocked by other means.
TEST_P(Runaway, OpsGoOnEverMoreSlowlyWhileOtherOpsNeverRest) {
  const Barrier pair = runtimes_[0].barrier("pair", {.members = {{0, 1}}});
  runtimes_[1].barrier("pair", {.members = {{0, 1}}});
  start_all();
  run_ahead(200, [&] { pair.arrive(1'000ULL * runs_); });
  const std::function<void()> beat = [&] { spend(1, "beat", {}, 100 * kMilli, beat); };
  beat();
  pass(29 * kSecond);
  EXPECT_EQ(runs_, 68);
  pass(120 * kSecond);
  EXPECT_EQ(runs_, 134);
  pass(5 * kSecond);
  EXPECT_EQ(runs_, 200);
}

TEST_P(Runaway, TheLimitStaysForAReceiverThatIsSlowToAsk) {
  start_all();
  const std::vector<std::byte> block(8 << 20);
  run_ahead(16, [&] { runtimes_[0].send(1, 0, block); });
  for (int taken = 0; taken < 4; ++taken) {
    pass(12 * kSecond);
    EXPECT_LE(runs_ - taken, 11);
    runtimes_[1].receive(0, 0);
  }
}

TEST_P(Runaway, OpsThatArriveAreHeldBack) {
  const Barrier pair = runtimes_[0].barrier("pair", {.members = {{0, 1}}});
  runtimes_[1].barrier("pair", {.members = {{0, 1}}});
  start_all();
  run_ahead(100, [&] { pair.arrive(1'000ULL * runs_); });
  pass(100 * kMilli);
  EXPECT_EQ(runs_, 68);
}

TEST_P(Runaway, AnOpIsNotHeldBackForAnotherArrivalThatIsFarAhead) {
  const Barrier alone = runtimes_[0].barrier("alone", {.members = {{0, 0}}});
  start_all();
  alone.arrive(70'000);
  const Event done = spend(0, "work", {}, kMicro, [&] { alone.arrive(0); });
  pass(kMilli);
  EXPECT_TRUE(done.triggered());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Runaway, seeds(1));

// A message is long on its way, over no edge of the world tree.
class RunawayBehindASlowLink : public Runaway {
 protected:
  RunawayBehindASlowLink() : Runaway(slow()) {}

  static sim::SimulationConfig slow() {
    const Json workload = Json::parse(R"({"nodes": 20, "steps": 1, "ops": [{"name": "x", "us": 1}],
      "simulation": {"nodes_per_host": 20, "faults": [
        {"kind": "slow", "node": 19, "peer": 18, "at_us": 0, "us": 8e6, "extra_us": 8e6}]}})");
    return sim::configure(parse_workload(workload.dump()), {}, 2 * kMicro);
  }
};

TEST_P(RunawayBehindASlowLink, OpsAreHeldBack) {
  const Barrier pair = runtimes_[0].barrier("pair", {.members = {{0, 1}}});
  runtimes_[1].barrier("pair", {.members = {{0, 1}}});
  start_all();
  simulation_.run_until({kMilli});
  runtimes_[19].send(18, 0);
  run_ahead(100, [&] { pair.arrive(1'000ULL * runs_); });
  for (Runtime& runtime : runtimes_) runtime.finish();
  pass(7 * kSecond);
  EXPECT_EQ(runs_, 68);
  run_to_the_end();
  EXPECT_EQ(runs_, 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RunawayBehindASlowLink, seeds(1));

TEST_P(Flow, ThousandsOfArrivalsAGenerationAreAllSaved) {
  constexpr std::uint32_t kTiles = 3'000;
  const Barrier tiles = runtimes_[0].barrier("tiles", {{{0, 0}}, kTiles});
  start_all();
  for (std::uint64_t step = 0; step < 6; ++step) {
    for (std::uint32_t tile = 0; tile < kTiles; ++tile)
      tiles.arrive(step, spend(0, "tile", {}, 100));
  }
  run_to_the_end();
  EXPECT_EQ(ledger_.log("tiles").records.size(), 6U);
}

TEST_P(Flow, ArrivalsAreKeptHoweverManyGenerationsAreOpen) {
  constexpr std::uint64_t kOpen = 11'000;
  const Barrier behind = runtimes_[0].barrier("pair", {.members = {{0, 1}}});
  const Barrier ahead = runtimes_[1].barrier("pair", {.members = {{0, 1}}});
  start_all();
  // Node 1 is last in all but the first, which holds them up.
  for (std::uint64_t step = 1; step < kOpen; ++step) behind.arrive(step);
  pass(kMilli);
  for (std::uint64_t step = 0; step < kOpen; ++step) {
    ahead.arrive(step);
    pass(kMicro);
  }
  pass(kMilli);
  behind.arrive(0);
  run_to_the_end();
  EXPECT_EQ(ledger_.log("pair").records.size(), kOpen);
}

// A node that takes quadratic time stands still with its lock held, and is taken for dead.
std::clock_t cpu_time_of(const std::function<void()>& work) {
  const std::clock_t before = std::clock();
  work();
  return std::clock() - before;
}

TEST_P(Flow, ManyShortMessagesCostLittleMorePastTheLimit) {
  start_all();
  const auto send_many = [&] {
    spend(0, "ship", {}, 0, [&] {
      for (int letter = 0; letter < 40'000; ++letter) runtimes_[0].send(0, 0);
    });
    pass(kMilli);
  };
  const std::clock_t below = cpu_time_of(send_many);
  for (int block = 0; block < 8; ++block) runtimes_[0].send(0, 0, std::vector<std::byte>(8 << 20));
  EXPECT_LT(cpu_time_of(send_many), 10 * below);
}

TEST_P(Flow, ManyOpsThatOneEventReleasesCostLittleMoreInSeveralOrders) {
  start_all();
  const auto release_many = [&](int orders) {
    const Op op = runtimes_[0].op("tile");
    const Event go = spend(0, "go", {}, kMicro);
    for (int tile = 0; tile < 60'000; ++tile) runtimes_[0].spawn(op, go, {}, -(tile % orders));
    pass(kMilli);
  };
  const std::clock_t in_one = cpu_time_of([&] { release_many(1); });
  EXPECT_LT(cpu_time_of([&] { release_many(60'000); }), 10 * in_one);
}

TEST_P(Flow, GenerationsThatAllTriggerAtOnceAreAllSaved) {
  const Barrier alone = runtimes_[0].barrier("alone", {.members = {{0, 0}}});
  start_all();
  for (std::uint64_t step = 1; step < 66'000; ++step, pass(1)) alone.arrive(step);
  alone.arrive(0);
  run_to_the_end();
  EXPECT_EQ(ledger_.log("alone").records.size(), 66'000U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Flow, seeds(1));

}  // namespace
}  // namespace lastin::oracle
