// lastin's task runtime: ops, events, messages and profiled barriers.
//
// Every call may be made from any thread. What an op's body asks for (spawn, send, arrive) takes
// effect when the body returns, so that the op is what released it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#define LASTIN_API __attribute__((visibility("default")))

namespace lastin {

class BarrierState;
class Executor;
struct EventState;
struct Kind;

// The run cannot go on: nodes are dead, ops threw, or hosts lost contact. what() names them all.
class LASTIN_API RunFailed : public std::runtime_error {
 public:
  static constexpr std::uint32_t kNoNode = ~std::uint32_t{0};

  RunFailed(std::uint32_t node, const std::string& what) : runtime_error(what), node_(node) {}
  // The lowest node that failed, or kNoNode if hosts lost contact, which is no node's known fault.
  [[nodiscard]] std::uint32_t node() const { return node_; }

 private:
  std::uint32_t node_;
};

// Something that happens once on this node. A default Event has already happened.
class LASTIN_API Event {
 public:
  Event() = default;
  [[nodiscard]] bool triggered() const;
  // The bytes of a triggered Runtime::receive. They live as long as a copy of this Event.
  [[nodiscard]] std::span<const std::byte> payload() const;

 private:
  friend class Runtime;
  friend class Barrier;
  explicit Event(std::shared_ptr<EventState> state) : state_(std::move(state)) {}
  std::shared_ptr<EventState> state_;
};

// A named kind of op. Runs that share a name, on any node, share a typical duration.
class Op {
 private:
  friend class Runtime;
  Op(const char* name, Kind* kind) : name_(name), kind_(kind) {}
  const char* name_;
  Kind* kind_;
};

// Who was last in one generation. Every subscriber reads the same.
struct Winner {
  bool known = false;  // False with profiling off, and then the rest is empty.
  // The arrival that the tree waited on.
  std::uint32_t node = 0;
  std::uint64_t op_id = 0;
  std::uint64_t precondition = 0;
  std::int64_t ready_ns = 0;  // On that node's clock, since the run's start.
  // Up to four nodes that may have been ready last, the best estimate first.
  std::vector<std::uint32_t> ready_last;
  bool more_ties = false;  // The saved record lists them all.
  bool operator==(const Winner&) const = default;
};

struct NodeRange {
  std::uint32_t first = 0;
  std::uint32_t last = 0;  // Inclusive.
};

// Every node that uses a barrier must describe it alike.
struct BarrierOptions {
  std::vector<NodeRange> members;  // Empty means all nodes.
  std::uint32_t arrivals_per_node = 1;
  std::uint64_t first_generation = 0;
  // Each arrival brings this many numbers, at most 8. They are folded element by element with
  // `reduce`: a node's own in the order in which it makes them, and the nodes' in a fixed order.
  // `reduce` must not throw, or call the runtime.
  std::uint32_t values = 0;
  std::function<double(double, double)> reduce = std::plus<>();
};

// A handle, valid as long as its Runtime.
class LASTIN_API Barrier {
 public:
  // Arrives once `after` has triggered. Only members arrive. An op that arrives more than 4,096
  // generations ahead of the barrier counts as done only when the barrier has caught up, and past
  // 65,536 so do ops of its name that it spawns. An arrival 1,048,576 generations ahead fails
  // the run.
  void arrive(std::uint64_t generation, const Event& after = {},
              std::span<const double> values = {}) const;
  // Generations trigger in order. Any node may ask, member or not.
  [[nodiscard]] Event triggered(std::uint64_t generation) const;
  // These two throw std::out_of_range unless the generation is among the last 16,384 triggered.
  [[nodiscard]] Winner winner(std::uint64_t generation) const;
  [[nodiscard]] std::vector<double> values(std::uint64_t generation) const;

 private:
  friend class Runtime;
  Barrier(Executor* executor, BarrierState* state) : executor_(executor), state_(state) {}
  Executor* executor_;
  BarrierState* state_;
};

struct RuntimeOptions {
  std::uint32_t workers = 1;  // Ops that this node can run at once.
};

// One node of a run. Misuse throws std::invalid_argument or std::logic_error.
class LASTIN_API Runtime {
 public:
  // Joins the run that `lastin run`, srun or mpirun started.
  explicit Runtime(const RuntimeOptions& options = {});
  // For lastin's own tools, which supply the threads, clocks and network.
  explicit Runtime(std::shared_ptr<Executor> executor);
  // Calls finish(). While an exception unwinds, it fails the run instead.
  ~Runtime();
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;

  [[nodiscard]] std::uint32_t node() const;
  [[nodiscard]] std::uint32_t nodes() const;

  // Names are 1 to 255 bytes. A node may have 16,384 for ops, and as many for barriers.
  // An empty `file` means no source location.
  Op op(std::string_view name, std::string_view file = __builtin_FILE(),
        int line = __builtin_LINE());
  // Needed on each node that arrives at the barrier or waits for it.
  Barrier barrier(std::string_view name, const BarrierOptions& options = {});

  // Every node calls this, or else its first wait() or finish() does. The event triggers when all
  // have, and no op runs before that. Barriers made earlier know their clocks from their first
  // generation.
  Event start();

  // Runs `body` on a worker once `after` has triggered; the result triggers when it is done. Ops
  // get a worker in the order in which they became ready, and by `order` if one event released
  // them. A body that throws fails the run.
  Event spawn(Op op, const Event& after, std::function<void()> body, int order = 0);
  // Triggers when all of `events` have.
  Event merge(std::span<const Event> events);
  Event merge(std::initializer_list<Event> events) { return merge(std::span(events)); }

  // Once `after` has triggered, triggers receive(this node, tag) on node `to` with a copy of
  // `payload`, of at most 16 MiB. Sends and receives with one tag pair up in order, and a send that
  // waits for `after` takes its place when that triggers. An op that sends to a node with much
  // unreceived mail counts as done only when that node has caught up, and past 64 MiB so do ops of
  // its name that it spawns.
  // Outside an op, a send that would leave it over 256 MiB waits until the earlier mail is there,
  // and throws std::length_error if that much has still not been asked for.
  void send(std::uint32_t to, std::uint64_t tag, std::span<const std::byte> payload = {},
            const Event& after = {});
  Event receive(std::uint32_t from, std::uint64_t tag);

  // Blocks until `event` triggers, or throws RunFailed. The run fails if that needs a node that has
  // called finish(), and can run no more ops. Not for use inside an op.
  void wait(const Event& event);
  // Blocks until every node has called it, no op can run and the records are handed over.
  // Throws RunFailed if the run failed. Returns how many of this node's ops never became ready,
  // and if the run has any, node 0 says so on standard error.
  std::size_t finish();

 private:
  std::shared_ptr<Executor> executor_;
};

}  // namespace lastin
