// A checked workload file: a repeating task graph with known delays. docs/workloads.md gives the
// meaning. Immutable once read, so any number of drivers can share one.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "lastin/lastin.hpp"
#include "probe/tasks/process.h"
#include "replay/delays.h"

namespace lastin {

constexpr std::uint32_t size_of(NodeRange range) { return range.last - range.first + 1; }
constexpr bool holds(NodeRange range, std::uint32_t node) {
  return range.first <= node && node <= range.last;
}

// One entry of an op's `after`.
struct WorkloadWait {
  enum class Kind : std::uint8_t { barrier, same_node, offset, node };
  Kind kind = Kind::same_node;
  std::uint32_t target = 0;  // An index into the barriers or the ops.
  std::uint32_t place = 0;   // The node, or the offset modulo the size of the target's group.
  std::uint64_t lag = 0;
  std::uint64_t tag = 0;  // Of its messages. No two entries of a workload share one.
};

struct WorkloadOp {
  // Entry `entry` of the `after` of op `op`.
  struct Waiter {
    std::uint32_t op;
    std::uint32_t entry;
  };

  std::string name;
  NodeRange on;
  std::uint64_t every = 1;
  Nanos duration_ns = 0;
  Nanos jitter_ns = 0;
  std::vector<WorkloadWait> after;
  std::optional<std::uint32_t> arrive;  // An index into the barriers.
  std::vector<Waiter> waiters;          // On this op, in file order.
};

struct WorkloadBarrier {
  std::string name;
  NodeRange members;
  std::uint64_t every = 1;  // Generation k belongs to step k * every.
};

// How long the runs of one op take on one node: pure functions of seed, op, node and step.
class OpTimes {
 public:
  OpTimes(const WorkloadOp& op, std::uint64_t stream, Delays::Of delays)
      : base_ns_(op.duration_ns), jitter_ns_(op.jitter_ns), stream_(stream), delays_(delays) {}

  // With jitter and delays.
  [[nodiscard]] Nanos duration_ns(std::uint64_t step) const;
  [[nodiscard]] const Delays::Of& delays() const { return delays_; }

 private:
  Nanos base_ns_;
  Nanos jitter_ns_;
  std::uint64_t stream_;
  Delays::Of delays_;
};

struct Workload {
  std::uint32_t nodes = 0;
  std::uint64_t steps = 0;
  std::uint32_t workers = 1;
  bool spin = false;
  std::vector<WorkloadBarrier> barriers;
  std::vector<WorkloadOp> ops;
  Delays delays;
  ClockSkew largest_skew;
  std::uint64_t seed = 0;
  std::string simulation;       // The JSON of that key, which the simulator reads; or empty.
  std::uint64_t text_hash = 0;  // Tells whether two machines read the same file.

  // The node whose op `node` waits for. `wait` must be for an op.
  [[nodiscard]] std::uint32_t source(const WorkloadWait& wait, std::uint32_t node) const;
  // The step of its target that `wait` means in `step`, if the target runs in it.
  [[nodiscard]] std::optional<std::uint64_t> awaited_step(const WorkloadWait& wait,
                                                          std::uint64_t step) const {
    if (step < wait.lag) return std::nullopt;
    const std::uint64_t every = wait.kind == WorkloadWait::Kind::barrier
                                    ? barriers[wait.target].every
                                    : ops[wait.target].every;
    if (every != 1 && (step - wait.lag) % every != 0) return std::nullopt;
    return step - wait.lag;
  }
  // Valid as long as this workload.
  [[nodiscard]] OpTimes times(std::uint32_t op, std::uint32_t node) const;
  [[nodiscard]] ClockSkew skew(std::uint32_t node) const;
};

// Both throw BadInput, with the JSON path of the fault.
Workload parse_workload(std::string_view json);
Workload read_workload(const std::filesystem::path& file);

}  // namespace lastin
