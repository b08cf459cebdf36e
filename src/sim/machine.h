// A production Node in virtual time, and its workers.
#pragma once

#include "probe/tasks/executor.h"
#include "probe/tasks/node.h"
#include "sim/simulated_host.h"

namespace lastin::sim {

// The profiler and the runtime take no virtual time. Only ops do, by calling spend().
class Machine final : public SimulatedHost, public Executor {
 public:
  Machine(const NodeConfig& config, World& world);

  // For an op's body: the op lasts this much longer. Returns its end, which a pause can put off,
  // or never() if the node is killed first.
  SimTime spend(Nanos length_ns);
  [[nodiscard]] SimTime true_time() const { return now_ + spent_ns_; }
  [[nodiscard]] const std::optional<Failure>& failure() const { return node_.failure(); }

  // For ops' bodies, and for the simulation's owner while the simulation stands still.
  Node& enter() override;
  void leave() override;
  void wait(EventState& event) override;
  void join() override {}

 private:
  Core& core() override { return node_; }
  void on_op_end(Task* task) override { node_.end_op(task); }
  void work() override;

  Nanos spent_ns_ = 0;
  Node node_;  // Last, since it may use its host at once.
};

}  // namespace lastin::sim
