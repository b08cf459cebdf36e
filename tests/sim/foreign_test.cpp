// Runtimes on the C API.
#include "foreign_run.h"
#include "scenario.h"

namespace lastin::oracle {
namespace {

// Five single-threaded nodes read a message only when they need it. Node 1 is the root, and nodes 3
// and 4 are below node 2.
class LazyReaders : public Scenario {
 protected:
  static constexpr std::array<std::uint32_t, 5> kParents{1, 1, 1, 2, 2};
  static constexpr std::uint32_t kRoot = 1;
  static constexpr std::uint64_t kSteps = 100;
  static constexpr std::uint64_t kOddStep = 60;

  void start() {
    for (std::uint32_t node = 0; node < kParents.size(); ++node) {
      barrier(node).define("step", kParents.data(), 1, {});
      nodes_[node].done = run_[node].start_origin();
      run_.after(0, node, [=, this] { work(node); });
    }
  }
  [[nodiscard]] const Ledger::Log& log() const { return run_.ledger().log("step"); }

  ForeignRun run_{kParents.size(), 20 * kSecond};
  std::uint64_t ahead_ = 0;  // So many steps' work may come before a trigger.
  bool root_tells_all_ = false;
  std::array<Nanos, kParents.size()> delays_ns_{};

 private:
  struct LazyNode {
    std::uint64_t step = 0;
    bool reads = false;
    Origin done;
    std::vector<Origin> triggers;
    std::map<std::uint64_t, std::ptrdiff_t> counted;
    std::deque<std::function<void()>> unread;
  };

  ForeignBarrier& barrier(std::uint32_t node) { return run_[node].barrier(barrier_id("step")); }

  void work(std::uint32_t node) {
    LazyNode& own = nodes_[node];
    const Nanos length_ns =
        5 * kMilli + random_.up_to(50 * kMicro) + (own.step == kOddStep ? delays_ns_[node] : 0);
    run_.after(length_ns, node, [&own, node, this, began = run_.now()] {
      Kind& kind = run_[node].profiler()->tracer().kind("work");
      own.done = run_[node].report_op(kind, own.done, 0, began, run_.now());
      barrier(node).arrive(Generation{own.step}, own.done, {});
      count(node, own.step++);
      own.reads = true;
      read(node);
    });
  }
  void read(std::uint32_t node) {
    LazyNode& own = nodes_[node];
    const std::uint64_t needed =
        own.step == kSteps ? kSteps : own.step - std::min(own.step, ahead_);
    for (; own.triggers.size() < needed; own.unread.pop_front()) {
      if (own.unread.empty()) return;
      own.unread.front()();
    }
    own.reads = false;
    if (needed > 0 && own.triggers[needed - 1].at > own.done.at)
      own.done = own.triggers[needed - 1];
    if (own.step < kSteps) work(node);
  }
  void post(std::uint32_t to, const std::function<void()>& take) {
    run_.after(ForeignRun::kLinkNs, to, [=, this] {
      nodes_[to].unread.push_back(take);
      if (nodes_[to].reads) read(to);
    });
  }
  void count(std::uint32_t node, std::uint64_t step) {
    const std::uint32_t parent = kParents[node];
    if (++nodes_[node].counted[step] < std::ranges::count(kParents, node) + (node == kRoot ? 0 : 1))
      return;
    if (node == kRoot) return release(node, barrier(node).trigger(Generation{step}));
    barrier(node).pass_up(Generation{step});
    post(parent, [=, this, record = run_.record_of(node)] {
      barrier(parent).combine(record, {});
      count(parent, step);
    });
  }
  void release(std::uint32_t node, const Origin& trigger) {
    nodes_[node].triggers.push_back(trigger);
    for (std::uint32_t to = 0; to < kParents.size(); ++to) {
      if (to == node || node != (root_tells_all_ ? kRoot : kParents[to])) continue;
      post(to, [=, this, record = run_.record_of(node)] {
        release(to, barrier(to).pass_down(record, {}));
      });
    }
  }

  std::array<LazyNode, kParents.size()> nodes_;
  sim::Random random_{GetParam()};
};

TEST_P(LazyReaders, ThatWorkAheadHaveADelayOfAllPutOnItsOpOnce) {
  ahead_ = 1 + GetParam() % 2;
  delays_ns_.fill(300 * kMilli);
  start();
  run_.pass(3 * kSecond);
  ASSERT_EQ(log().records.size(), kSteps);
  Nanos common_ns = 0;
  for (const Record& record : log().records) {
    record.each_cause([&](const Cause& cause) {
      EXPECT_FALSE(cause.charged_to_node()) << describe(record);
      common_ns += cause.op.name() == "work" && cause.kind == CauseKind::op ? cause.excess_ns() : 0;
    });
  }
  EXPECT_NEAR(common_ns, 300 * kMilli, 10 * kMilli);
  const Record& slowest = std::ranges::max(log().records, {}, &Record::duration_ns);
  EXPECT_TRUE(slowest.cause) << describe(slowest);
}

TEST_P(LazyReaders, ThatWorkAheadHaveACombinersDelayPutOnItsOpOnce) {
  ahead_ = 1 + GetParam() % 2;
  const std::uint32_t late = 1 + GetParam() / 2 % 2;
  delays_ns_[late] = 300 * kMilli;
  start();
  run_.pass(3 * kSecond);
  Nanos sum_ns = 0;
  for (const Record& record : log().records) {
    EXPECT_TRUE(!record.cause || blames(record, CauseKind::op, late, "work")) << describe(record);
    record.each_cause([&](const Cause& cause) { sum_ns += cause.excess_ns(); });
  }
  EXPECT_NEAR(sum_ns, 300 * kMilli, 10 * kMilli);
}

TEST_P(LazyReaders, AreNotAwaitedWhileOneOfThemHangs) {
  ahead_ = GetParam() % 3;
  const std::uint32_t hung = 1 + GetParam() % 4;
  delays_ns_[hung] = 100 * kSecond;
  start();
  run_.pass(2 * kSecond);
  EXPECT_EQ(log().missing.to_string(), std::to_string(hung));
}

TEST_P(LazyReaders, AreBlamedForAPauseAsTheirFirstTriggerComes) {
  root_tells_all_ = true;
  start();
  run_.stop(kRoot, 2 * kMilli);
  run_.pass(6 * kMilli);
  run_.stop(4, kSecond);
  run_.pass(3 * kSecond);
  const Record& slowest = std::ranges::max(log().records, {}, &Record::duration_ns);
  ASSERT_TRUE(blames(slowest, CauseKind::relay, 4));
  EXPECT_NEAR(slowest.cause.value().excess_ns(), kSecond, 10 * kMilli);
}

TEST_P(LazyReaders, LoseOnlyTheirProfilingWhenOneIsSilentForTooLong) {
  start();
  run_.pass(kSecond);
  run_.stop(3, 30 * kSecond);
  run_.pass(35 * kSecond);
  EXPECT_THAT(log().closed.value_or(""), testing::StartsWith("recording stopped when node 3"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LazyReaders, seeds(12));

// In each step a node sends two large messages to itself, of which the first takes 3 ms to send.
TEST(ForeignSends, AreComparedWithThoseThatFollowAsManyOthers) {
  ForeignRun run(1);
  ForeignNode& node = run[0];
  ForeignBarrier& barrier = node.barrier(barrier_id("step"));
  barrier.define("step", std::array{0U}.data(), 1, {});
  Origin event = node.start_origin();
  for (std::uint64_t step = 0; step < 100; ++step) {
    const LocalTime began = run.now();
    run.pass(5 * kMilli);
    event = node.report_op(node.profiler()->tracer().kind("work"), event, 0, began, run.now());
    node.send(event);
    run.pass((step == 90 ? 20 : 3) * kMilli);
    node.send(event);
    barrier.arrive(Generation{step}, node.receive(run.record_of(0), run.now()), {});
    event = barrier.trigger(Generation{step});
  }
  run.pass(kSecond);
  for (const Record& record : run.ledger().log("step").records)
    EXPECT_EQ(record.cause.has_value(), raw(record.generation) == 90) << describe(record);
}

TEST(ForeignWorkers, AreAsManyWhateverTheirNumbers) {
  ForeignRun run(1);
  Tracer& tracer = run[0].profiler()->tracer();
  for (const std::uint32_t worker : {17, 16, 17, 4'095}) {
    const LocalTime began = run.now();
    run[0].begin_op(tracer.kind("tile"), worker);
    run.pass(kMilli);
    run[0].report_op(tracer.kind("tile"), run[0].start_origin(), worker, began, run.now());
  }
  EXPECT_EQ(tracer.workers(), 3);
}

}  // namespace
}  // namespace lastin::oracle
