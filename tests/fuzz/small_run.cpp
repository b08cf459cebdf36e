#include "small_run.h"

#include <deque>
#include <utility>

#include "lastin/lastin.hpp"
#include "probe/tasks/executor.h"
#include "probe/tasks/node.h"
#include "record/batch.h"
#include "search.h"

namespace lastin {
namespace {

constexpr std::uint32_t kNodes = 6;
constexpr std::uint64_t kSteps = 14;
constexpr Nanos kGiveUpNs = 6 * kSecond;
constexpr LocalTime kSlowLinkFrom{kSecond + 30 * kMilli};
constexpr std::size_t kMaxEvents = 300'000;

void require(bool holds, const char* what) {
  if (!holds) throw std::logic_error(what);
}

class StrictSink final : public RecordSink {
 public:
  void open(BarrierId barrier, const BarrierInfo& info) override { next_[barrier] = info.first; }
  using RecordSink::append;
  void append(BarrierId barrier, Record record) override {
    if (std::exchange(fails_once, false)) throw std::bad_alloc();
    cover(barrier, record.generation);
    const std::vector<Record> batch{std::move(record)};
    try {
      require(decode_batch(encode_batch(batch)) == batch, "a record changes in the store");
    } catch (const Malformed& error) {
      throw std::logic_error(std::string("a record cannot be read back: ") + error.what());
    }
    ++records;
  }
  void drop(BarrierId barrier, Generation generation, const std::string& /*reason*/) override {
    cover(barrier, generation);
    ++dropped;
  }
  void close(BarrierId barrier, const std::string& /*failure*/) override { next_.erase(barrier); }
  void waiting_for(BarrierId barrier, Generation /*open*/, const NodeSet& /*missing*/) override {
    require(next_.contains(barrier), "a barrier that is not open waits");
  }
  void silent(const Silence& /*silence*/) override {}

  bool fails_once = false;
  std::size_t records = 0;
  std::size_t dropped = 0;

 private:
  void cover(BarrierId barrier, Generation generation) {
    require(std::exchange(next_.at(barrier), generation + 1) == generation, "a log has a gap");
  }

  std::map<BarrierId, Generation> next_;
};

struct World {
  Meddler& meddler;
  std::mt19937_64 random;
  bool slow_link = false;
  LocalTime now{kSecond};
  StrictSink sink;
  std::size_t warnings = 0;
  std::multimap<LocalTime, std::pair<NodeId, std::string>> in_flight;
};

struct Member final : Host, Executor {
  Member(World& shared, NodeConfig config) : world(shared), node(std::move(config), *this) {}

  LocalTime now() override { return world.now; }
  void transmit(NodeId to, std::string_view datagram, std::uint64_t /*stamp*/) override {
    LocalTime comes = world.now + 5 * kMicro;
    if (world.slow_link && to == NodeId{2} && world.now > kSlowLinkFrom) {
      comes = std::max(comes, kSlowLinkFrom + 300 * kMilli);
    }
    for (std::string& bytes : world.meddler.pass(datagram)) {
      world.in_flight.emplace(comes, std::pair(to, std::move(bytes)));
    }
  }
  RecordSink& sink() override { return world.sink; }
  void warn(std::string_view /*line*/) override { ++world.warnings; }
  Node& enter() override { return node; }
  void leave() override {}
  void wait(EventState& /*event*/) override { std::abort(); }
  void join() override {}

  [[nodiscard]] LocalTime due() const {
    return std::max(paused_until, std::min(node.next_timer(), task ? op_ends : LocalTime::never()));
  }
  void advance() {
    if (world.now < paused_until) return;
    for (; !inbox.empty(); inbox.pop_front()) {
      node.on_datagram(inbox.front().first, Stamp::exactly(inbox.front().second));
    }
    if (task != nullptr && op_ends <= world.now) node.end_op(std::exchange(task, nullptr));
    if (node.next_timer() <= world.now) node.on_timer();
    node.flush();
    if (task != nullptr || (task = node.begin_op()) == nullptr) return;
    node.run_body(*task);
    const bool late = world.random() % 25 == 0;
    op_ends = world.now + (late ? 9 : 2) * kMilli + static_cast<Nanos>(world.random() % 50'000);
    if (may_pause && world.random() % 12 == 0) {
      paused_until = world.now + 1'700 * kMilli;
      may_pause = false;
    }
  }

  World& world;
  Node node;
  std::deque<std::pair<std::string, LocalTime>> inbox;
  Task* task = nullptr;
  LocalTime op_ends;
  bool may_pause = false;
  LocalTime paused_until;
};

// Halos, a barrier of all with a reduction, and one of three nodes that the others listen to. Each
// node has an op of its own, whose name a root must ask for.
void spawn_program(Runtime& runtime, Twist twist) {
  const std::uint32_t self = runtime.node();
  const Barrier step = runtime.barrier("step", {.values = 1});
  const Barrier solver = runtime.barrier("solver", {.members = {{2, 4}}});
  const Op work = runtime.op("work");
  const Op own = runtime.op("own" + std::to_string(self));
  const std::vector<std::byte> payload(twist == Twist::large_mail && self == 0 ? 300'000 : 3);
  Event go = runtime.start();
  for (std::uint64_t n = 0; n < kSteps; ++n) {
    const bool fails = twist == Twist::failed_op && self == 3 && n == kSteps / 2;
    const Event worked = runtime.spawn(work, go, [fails] { require(!fails, "as planned"); });
    runtime.send((self + 2) % kNodes, n, payload, worked);
    const Event halo = runtime.spawn(own, runtime.receive((self + 4) % kNodes, n), {});
    if (self >= 2 && self <= 4) solver.arrive(n, halo);
    step.arrive(n, runtime.spawn(work, solver.triggered(n), {}), std::array{1.0});
    go = step.triggered(n);
  }
}

// An op of the last node arrives so far ahead that it is held until the whole run stands still.
void hold_an_op(Runtime& runtime) {
  if (runtime.node() == kNodes - 1) {
    const Barrier ahead = runtime.barrier("ahead", {.members = {{kNodes - 1, kNodes - 1}}});
    ahead.arrive(BarrierState::kFarAhead);
    runtime.spawn(runtime.op("leap"), runtime.start(),
                  [ahead] { ahead.arrive(BarrierState::kFarAhead + 1); });
  }
  runtime.finish();
}

// The last node works on for over two seconds, so that the others say that they have left.
void outlast_the_others(Runtime& runtime) {
  const Op output = runtime.op("output");
  Event done = runtime.start();
  for (int ops = runtime.node() == kNodes - 1 ? 1'100 : 0; ops > 0; --ops)
    done = runtime.spawn(output, done, {});
  runtime.finish();
}

// More generations trigger at once than walks are made for.
void add_burst(Runtime& runtime) {
  const Barrier burst = runtime.barrier("burst");
  for (std::uint64_t n = 0; n < 60; ++n) burst.arrive(n);
}

}  // namespace

RunResult run_small(std::uint64_t seed, Twist twist, Meddler& meddler) {
  const std::size_t first_bytes = heap_bytes();
  World world{meddler, std::mt19937_64(seed), twist == Twist::slow_link};
  world.sink.fails_once = twist == Twist::failed_sink;
  RunInfo run{.nodes = kNodes};
  for (std::uint32_t node = 0; world.slow_link && node < kNodes; node += 2) {
    run.hosts.push_back({std::to_string(node), NodeSet::of_range(NodeId{node}, NodeId{node + 1})});
  }
  const auto pick = [&](auto... choices) {
    return std::array{choices...}[world.random() % sizeof...(choices)];
  };
  NodeConfig config{.layout = std::make_shared<Layout>(run, pick(1U, 2U, 8U)),
                    .profile = world.random() % 10 > 0,
                    .tie_ns = pick(Nanos{100}, kSecond),
                    .node_timeout_ns = 3 * kSecond,
                    .ring_ops = pick(32U, 64U)};
  std::vector<std::shared_ptr<Member>> members;
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    config.self = NodeId{node};
    config.clock = ClockId{node / 2};  // Some pairs read one clock.
    Runtime runtime(members.emplace_back(std::make_shared<Member>(world, config)));
    spawn_program(runtime, twist);
    if (twist == Twist::burst) add_burst(runtime);
    if (twist == Twist::held_op) hold_an_op(runtime);
    if (twist == Twist::idle_node) outlast_the_others(runtime);
  }
  members.back()->may_pause = pick(true, false);

  RunResult result;
  for (const auto& member : members) member->advance();
  for (std::size_t events = 0; world.now.ns < kGiveUpNs; ++events) {
    require(events < kMaxEvents, "the nodes never fall quiet");
    Member* next = std::ranges::min_element(members, {}, &Member::due)->get();
    if (!world.in_flight.empty() && world.in_flight.begin()->first <= next->due()) {
      auto came = world.in_flight.extract(world.in_flight.begin());
      world.now = came.key();
      next = members[raw(came.mapped().first)].get();
      next->inbox.emplace_back(std::move(came.mapped().second), world.now);
    } else if (next->due() == LocalTime::never()) {
      break;
    } else {
      world.now = std::max(world.now, next->due());
    }
    next->advance();
    if (events % 64 > 0) continue;
    result.peak_bytes = std::max(result.peak_bytes + first_bytes, heap_bytes()) - first_bytes;
  }
  result.clean = std::ranges::all_of(members, [](const auto& member) {
    return member->node.stopped() && !member->node.failure();
  });
  result.failed = std::ranges::any_of(
      members, [](const auto& member) { return member->node.failure().has_value(); });
  result.records = world.sink.records;
  result.dropped = world.sink.dropped;
  result.warnings = world.warnings;
  return result;
}

}  // namespace lastin
