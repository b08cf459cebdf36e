// A workload on the production driver, in a Simulation.
#pragma once

#include <deque>
#include <mutex>

#include "job/membership.h"
#include "replay/outcome.h"
#include "replay/truth.h"
#include "sim/simulation.h"

namespace lastin::sim {

// What the workload's key "simulation" and the flags describe together. The run gets its nodes and
// hosts here, but no name or id. Throws BadInput, with the JSON path of the fault.
SimulationConfig configure(const Workload& workload, const RunSettings& settings, Nanos link_ns);

// The common start is the true time zero, at which node 0 is the last to call Runtime::start().
class Replay {
 public:
  // The workload, the sink and the truth must outlive this. The last two may be null.
  Replay(const Workload& workload, const SimulationConfig& config, RecordSink* sink,
         TruthWriter* truth = nullptr);

  // As Simulation::run_until. Time zero has already passed.
  bool run_until(SimTime limit) { return simulation_.run_until(limit); }
  [[nodiscard]] std::uint64_t steps_over() const { return timer_.steps_over(); }
  // All but the delivery, which the sink knows.
  [[nodiscard]] ReplayOutcome outcome() const;
  [[nodiscard]] const Simulation& simulation() const { return simulation_; }

 private:
  struct Player final : Stage {
    Player(Replay& owner, NodeId self);
    Nanos now_ns() override { return machine.true_time().ns; }
    LastSpin work(const OpRun& run) override;

    Replay& replay;
    NodeId node;
    Machine& machine;
    Runtime runtime;
    Driver driver;
  };

  void note(NodeId node, const OpRun& run);

  const Workload& workload_;
  Observer* observer_;
  std::mutex truth_mutex_;
  TruthWriter* truth_;
  NodeId timing_node_;
  StepTimer timer_;
  Simulation simulation_;
  std::deque<Player> players_;
};

}  // namespace lastin::sim
