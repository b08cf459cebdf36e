// A whole run in one process and in virtual time.
//
// No datagram takes less than the link latency, so within a window of that length nodes cannot
// affect each other, and threads take them in any order. Every node's history, and so every
// record, follows from the configuration alone, whatever the number of threads.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "sim/machine.h"
#include "sim/serial_sink.h"
#include "sim/thread_pool.h"

namespace lastin::sim {

// Nodes have this long to connect before the true time is zero.
inline constexpr SimTime kBoot{-kSecond};

struct SimulationConfig {
  RunInfo run;
  std::uint32_t fan_in = 8;
  NodeConfig node;  // For all nodes. `self`, `layout` and `incarnation` are filled in.
  Conditions conditions;
  unsigned threads = 1;  // At most. Instant links leave no window, and so run on one.
  Observer* observer = nullptr;
  // May block until the sink has room, which takes no virtual time.
  std::function<void()> after_record;
};

class Simulation {
 public:
  // `sink` must outlive this, and may be null with profiling off.
  Simulation(const SimulationConfig& config, RecordSink* sink);

  // Make a Runtime on it to give the node a program. The Runtime must not outlive this.
  [[nodiscard]] const std::shared_ptr<Machine>& machine(NodeId node) const {
    return machines_[raw(node)];
  }

  // Runs all that happens before `limit`. True if every node has then stopped or been killed.
  bool run_until(SimTime limit);
  // Where the simulation stands: at the last limit, or where it ended.
  [[nodiscard]] SimTime now() const { return now_; }

 private:
  void schedule_exit_notices();
  void work_through(EventQueue& queue);

  SerialSink sink_;
  World world_;
  std::vector<std::shared_ptr<Machine>> machines_;
  std::atomic<std::size_t> running_;
  SimTime now_ = kBoot;
  SimTime window_end_ = kBoot;
  ThreadPool pool_;
};

}  // namespace lastin::sim
