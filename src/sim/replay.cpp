#include "sim/replay.h"

#include <fmt/format.h>

namespace lastin::sim {

Replay::Player::Player(Replay& owner, NodeId self)
    : replay(owner),
      node(self),
      machine(*owner.simulation_.machine(self)),
      runtime(owner.simulation_.machine(self)),
      driver(owner.workload_, runtime, *this) {}

Stage::LastSpin Replay::Player::work(const OpRun& run) {
  const SimTime end = machine.spend(run.end_ns - now_ns());
  if (end == SimTime::never()) return {};
  OpRun truly = run;
  truly.end_ns = end.ns;
  replay.note(node, truly);
  return {};
}

Replay::Replay(const Workload& workload, const SimulationConfig& config, RecordSink* sink,
               TruthWriter* truth)
    : workload_(workload),
      observer_(config.observer),
      truth_(truth),
      timing_node_{StepTimer::timing_node(workload)},
      timer_(workload),
      simulation_(config, sink) {
  const auto start = [](Player& player) {
    player.driver.start();
    player.machine.enter().finish();
    player.machine.leave();
  };
  for (std::uint32_t node = 0; node < workload.nodes; ++node) {
    Player& player = players_.emplace_back(*this, NodeId{node});
    if (node != 0) start(player);
  }
  simulation_.run_until({0});
  start(players_.front());
}

void Replay::note(NodeId node, const OpRun& run) {
  if (node == timing_node_) timer_.op_ended(run.op, run.step, run.end_ns);
  if (observer_ != nullptr) observer_->op_ran(node, run);
  const WorkloadOp& op = workload_.ops[run.op];
  if (truth_ != nullptr && op.arrive) {
    const std::scoped_lock lock(truth_mutex_);
    truth_->add({*op.arrive, raw(node), run.step / op.every, run.end_ns});
  }
}

ReplayOutcome Replay::outcome() const {
  ReplayOutcome outcome{.steps = workload_.steps, .times = timer_.times()};
  for (const Player& player : players_) {
    if (const auto& failure = player.machine.failure()) {
      outcome.failure = failure->sentence();
      break;
    }
    if (player.machine.killed()) outcome.failure = fmt::format("node {} died", raw(player.node));
  }
  outcome.status = outcome.failure.empty() ? 0 : 1;
  return outcome;
}

}  // namespace lastin::sim
