// The public API: checks arguments, then acts on the node while holding it.
#include <fmt/format.h>

#include <exception>

#include "clock/ticks.h"
#include "lastin/lastin.hpp"
#include "probe/tasks/executor.h"
#include "probe/tasks/naming.h"
#include "probe/tasks/node.h"
#include "probe/tasks/poll_log.h"
#include "probe/tasks/process.h"

namespace lastin {
namespace {

class Held {
 public:
  explicit Held(Executor& executor) : executor_(executor), node_(executor.enter()) {}
  ~Held() { executor_.leave(); }
  Held(const Held&) = delete;
  Held& operator=(const Held&) = delete;

  Node* operator->() const { return &node_; }

 private:
  Executor& executor_;
  Node& node_;
};

NodeId checked_node(const Held& node, std::uint32_t number) {
  const std::uint32_t nodes = node->config().layout->nodes();
  if (number < nodes) return NodeId{number};
  throw std::invalid_argument(fmt::format("there is no node {}: the run has {}", number, nodes));
}

void throw_if_failed(const Held& node) {
  const std::optional<Failure>& failure = node->failure();
  if (!failure) return;
  throw RunFailed(
      failure->nodes.empty() ? RunFailed::kNoNode : failure->nodes.ranges().front().first,
      failure->sentence());
}

bool has_happened(const EventPtr& event) {
  return !event || event->triggered.load(std::memory_order_acquire);
}

void refuse_in_body(std::string_view call) {
  if (Scheduler::in_body()) {
    throw std::logic_error(fmt::format("an op cannot call {}(): spawn another op instead", call));
  }
}

}  // namespace

bool Event::triggered() const {
  const bool happened = has_happened(state_);
  if (PollLog* log = Scheduler::in_body() ? nullptr : PollLog::of_this_thread())
    log->add(state_, happened);
  if (happened) return true;
  if (!state_->polled.exchange(true, std::memory_order_relaxed)) expect_polling();
  return false;
}

std::span<const std::byte> Event::payload() const {
  if (!has_happened(state_))
    throw std::logic_error("an event has no payload until it has triggered");
  return state_ ? std::as_bytes(std::span(state_->payload)) : std::span<const std::byte>();
}

void Barrier::arrive(std::uint64_t generation, const Event& after,
                     std::span<const double> values) const {
  const auto called = Scheduler::in_body() ? std::nullopt : std::optional(raw_now());
  const Held node(*executor_);
  state_->arrive(Generation{generation}, values, after.state_, called);
}

Event Barrier::triggered(std::uint64_t generation) const {
  const Held node(*executor_);
  return Event(state_->triggered(Generation{generation}));
}

Winner Barrier::winner(std::uint64_t generation) const {
  const Held node(*executor_);
  const BarrierOutcome outcome = state_->outcome(Generation{generation});
  if (node->profiler() == nullptr) return {};
  const Completer& waited = outcome.waited_on;
  Winner winner{true,
                raw(waited.arrival.node),
                raw(waited.arrival.op),
                raw(waited.precondition),
                waited.ready_ns,
                {raw(outcome.ready_last.node)},
                outcome.more_ties};
  for (const NodeId tie : std::span(outcome.ties).first(outcome.tie_count)) {
    winner.ready_last.push_back(raw(tie));
  }
  return winner;
}

std::vector<double> Barrier::values(std::uint64_t generation) const {
  const Held node(*executor_);
  const Values values = state_->outcome(Generation{generation}).values;
  return {values.numbers.data(), values.numbers.data() + values.count};
}

Runtime::Runtime(const RuntimeOptions& options) {
  constexpr std::uint32_t kMaxWorkers = 1'024;
  if (options.workers == 0 || options.workers > kMaxWorkers) {
    throw std::invalid_argument(fmt::format("a node has 1 to {} workers", kMaxWorkers));
  }
  executor_ = start_process(join_run(), options.workers);
}

Runtime::Runtime(std::shared_ptr<Executor> executor) : executor_(std::move(executor)) {}

Runtime::~Runtime() {
  if (executor_->in_forked_child()) {
    // A union does not destroy its member, which would end the node.
    const union Abandoned {
      std::shared_ptr<Executor> executor;
      ~Abandoned() {}  // NOLINT(modernize-use-equals-default): that would be deleted
    } copy{std::move(executor_)};
    return;
  }
  {
    const Held node(*executor_);
    if (std::uncaught_exceptions() > 0) {
      node->fail(node->config().self, "failed: an exception ended its program");
    }
    node->scheduler().on_finish();
    node->finish();
  }
  executor_->join();
}

std::uint32_t Runtime::node() const { return raw(Held(*executor_)->config().self); }

std::uint32_t Runtime::nodes() const { return Held(*executor_)->config().layout->nodes(); }

Op Runtime::op(std::string_view name, std::string_view file, int line) {
  const Held node(*executor_);
  const char* const kept_name = node->op_names().keep(name);
  if (node->profiler() == nullptr) return {kept_name, nullptr};
  return {kept_name, &node->profiler()->tracer().kind(name, source_label(file, line))};
}

Barrier Runtime::barrier(std::string_view name, const BarrierOptions& options) {
  check_name(name, "a barrier");
  if (options.arrivals_per_node == 0 || options.values > Values::kMax || !options.reduce) {
    throw std::invalid_argument(fmt::format(
        "barrier \"{}\" needs an arrival a node or more, at most {} values and a reduce function",
        name, Values::kMax));
  }
  const Held node(*executor_);
  const Layout& layout = *node->config().layout;
  NodeSet members;
  for (const NodeRange& range : options.members) {
    if (checked_node(node, range.first) > checked_node(node, range.last)) {
      throw std::invalid_argument(fmt::format("a range of barrier \"{}\" runs backwards", name));
    }
    members.add(NodeSet::Range{range.first, range.last});
  }
  const BarrierId id = barrier_id(name);
  BarrierState& state = node->barrier(id);
  state.describe(name, {id, members.empty() ? &layout.world() : &layout.tree(members),
                        Generation{options.first_generation}, options.arrivals_per_node,
                        options.values, options.reduce});
  return {executor_.get(), &state};
}

Event Runtime::start() {
  const Held node(*executor_);
  node->start();
  return Event(node->scheduler().start_event());
}

Event Runtime::spawn(Op op, const Event& after, std::function<void()> body, int order) {
  const Held node(*executor_);
  if (!Scheduler::in_body() && has_happened(after.state_)) executor_->catch_up();
  return Event(node->scheduler().spawn(op.name_, op.kind_, after.state_, std::move(body), order));
}

Event Runtime::merge(std::span<const Event> events) {
  if (events.size() == 1) return events.front();
  const Held node(*executor_);
  return Event(node->scheduler().merge(events, &Event::state_));
}

void Runtime::send(std::uint32_t to, std::uint64_t tag, std::span<const std::byte> payload,
                   const Event& after) {
  if (payload.size() > Mail::kMaxPayloadBytes) {
    throw std::invalid_argument(
        fmt::format("a payload of {} bytes is over 16 MiB: send it in parts", payload.size()));
  }
  const std::string_view bytes(reinterpret_cast<const char*>(payload.data()), payload.size());
  EventPtr recount;
  {
    const Held node(*executor_);
    recount = node->mail().recount(checked_node(node, to), bytes.size());
    if (!recount) return node->mail().send(NodeId{to}, tag, bytes, after.state_);
  }
  executor_->wait(*recount);
  const Held node(*executor_);
  if (!has_happened(recount)) throw_if_failed(node);
  node->mail().send(NodeId{to}, tag, bytes, after.state_);
}

Event Runtime::receive(std::uint32_t from, std::uint64_t tag) {
  const Held node(*executor_);
  return Event(node->mail().receive(checked_node(node, from), tag));
}

void Runtime::wait(const Event& event) {
  refuse_in_body("wait");
  {
    const Held node(*executor_);
    const bool blocks = !has_happened(event.state_);
    node->scheduler().before_wait(event.state_.get(), blocks);
    if (!blocks) return;
    event.state_->blocks_thread = true;
    node->start();
  }
  executor_->wait(*event.state_);
  const Held node(*executor_);
  if (!has_happened(event.state_)) throw_if_failed(node);
  node->scheduler().after_wait(*event.state_);
}

std::size_t Runtime::finish() {
  refuse_in_body("finish");
  {
    const Held node(*executor_);
    node->scheduler().on_finish();
    node->finish();
  }
  executor_->join();
  const Held node(*executor_);
  throw_if_failed(node);
  return node->scheduler().unfinished_ops();
}

}  // namespace lastin
