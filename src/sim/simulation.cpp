#include "sim/simulation.h"

#include <algorithm>

namespace lastin::sim {
namespace {

// With fewer nodes than this a thread, a window's work costs less than sharing it out.
constexpr unsigned kNodesForEachThread = 64;
constexpr Nanos kNoticeDelayNs = kMilli;

unsigned useful_threads(const SimulationConfig& config) {
  if (config.conditions.links.latency_ns == 0) return 1;
  const unsigned most = std::min(config.run.nodes / kNodesForEachThread, ThreadPool::kMaxJobs);
  return std::max(1U, std::min(config.threads, most));
}

}  // namespace

Simulation::Simulation(const SimulationConfig& config, RecordSink* sink)
    : sink_(sink, config.after_record),
      world_{config.conditions,
             &sink_,
             config.observer,
             {config.run.nodes, useful_threads(config)},
             kBoot},
      running_(config.run.nodes),
      pool_(world_.deal.queues, [this](unsigned job) { work_through(world_.queues[job]); }) {
  for (std::uint32_t index = 0; index < world_.deal.queues; ++index) {
    world_.queues.emplace_back(world_.deal, index);
  }
  machines_.reserve(config.run.nodes);
  NodeConfig node = config.node;
  node.layout = std::make_shared<Layout>(config.run, config.fan_in);
  Random random = Random(config.conditions.seed).fork("incarnations");
  for (std::uint32_t index = 0; index < config.run.nodes; ++index) {
    node.self = NodeId{index};
    node.incarnation = 1 + static_cast<std::uint32_t>(random.up_to(1 << 30));
    if (config.observer != nullptr) config.observer->woke(node.self, kBoot);
    machines_.push_back(std::make_shared<Machine>(node, world_));
  }
  schedule_exit_notices();
}

void Simulation::schedule_exit_notices() {
  using Kind = Happening::Kind;
  for (const Fault& fault : world_.conditions.faults) {
    if (fault.kind != FaultKind::kill) continue;
    for (const auto& survivor : machines_) {
      survivor->expect(
          {.at = fault.from + kNoticeDelayNs, .kind = Kind::exit_notice, .peer = fault.node});
    }
  }
}

bool Simulation::run_until(SimTime limit) {
  const Nanos window_ns = std::max<Nanos>(world_.conditions.links.latency_ns, 1);
  std::vector<SimTime> next(world_.queues.size());
  world_.standing_at.reset();
  if (world_.observer != nullptr) world_.observer->slept();
  while (running_ != 0) {
    std::ranges::transform(world_.queues, next.begin(),
                           [](const EventQueue& queue) { return queue.next(); });
    const SimTime first = std::ranges::min(next);
    if (first >= limit) {
      if (limit != SimTime::never()) now_ = limit;
      break;
    }
    now_ = first;
    window_end_ = std::min(first + window_ns, limit);
    std::uint64_t jobs = 0;
    for (std::size_t job = 0; job < next.size(); ++job) {
      if (next[job] < window_end_) jobs |= std::uint64_t{1} << job;
    }
    pool_.run(jobs);
  }
  world_.standing_at = now_;
  return running_ == 0;
}

void Simulation::work_through(EventQueue& queue) {
  queue.take_mail();
  while (const auto node = queue.due_before(window_end_)) {
    Machine& due = *machine(*node);
    const bool was_running = due.running();
    due.wake();
    if (was_running && !due.running()) --running_;
  }
  queue.send_mail();
}

}  // namespace lastin::sim
