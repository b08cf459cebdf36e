#include "mpi_sim/job.h"

#include <numeric>
#include <utility>

namespace lastin::mpi_sim {
namespace {

// Agents are started inside MPI_Init, and begin to talk only as it ends.
constexpr SimTime kOrigin{-50 * kMilli};
constexpr SimTime kJoined{-100 * kMicro};
constexpr Nanos kWakingNs = 300 * kMicro;

}  // namespace

class Job::AgentHost final : public sim::SimulatedHost, agent::HostView {
 public:
  AgentHost(Job& job, NodeId self) : SimulatedHost(self, job.world_), job_(job) {}

  [[nodiscard]] const sim::NodeClock& tick_clock() const {
    return job_.options_.cloned_hosts != 0 ? job_.hosts_[0]->clock() : clock();
  }
  void attach(NodeId rank, timeline::Segment& segment, ScriptedProbe& probe) {
    ranks_.push_back({rank, &segment});
    probes_.push_back(&probe);
  }
  void start(agent::AgentConfig config) {
    config.node.self = self_;
    config.ranks = ranks_;
    config.origin = reading_at(kOrigin);
    agent_.emplace(config, *this, static_cast<HostView&>(*this));
    expect({.at = now_, .kind = Kind::op_end});
  }

  // Nobody else reads the segments, so they are written only when their agent is about to run.
  void play_until(SimTime time) {
    if (time < unplayed_) return;
    unplayed_ = SimTime::never();
    for (ScriptedProbe* probe : probes_) unplayed_ = std::min(unplayed_, probe->play_until(time));
    if (!job_.options_.on_written) return;
    for (const auto& rank : ranks_) job_.options_.on_written(raw(rank.rank), *rank.segment);
  }

  void transmit(NodeId to, std::string_view datagram, std::uint64_t stamp) override {
    if (!job_.options_.meddle) return SimulatedHost::transmit(to, datagram, stamp);
    for (const std::string& other : job_.options_.meddle(datagram)) {
      SimulatedHost::transmit(to, other, std::exchange(stamp, 0));
    }
  }
  void warn(std::string_view line) override { job_.warnings_.emplace_back(line); }

 private:
  [[nodiscard]] Reading reading_at(SimTime time) const {
    return {ticks_at(tick_clock(), time), clock().local(time)};
  }
  Reading read_clocks() override { return reading_at(now_); }
  Nanos own_cpu_ns() override { return 0; }
  const std::vector<timeline::SourcePlace>& places(const timeline::ReturnAddress&) override {
    return unknown_place_;
  }

  Core& core() override { return *agent_; }
  void on_op_end(Task* /*task*/) override { turn_due_ = true; }
  void work() override {
    if (!std::exchange(turn_due_, false)) return;
    const SimTime next_end = play_ends();
    if (job_.execution_.scenario().sigterm.value_or(SimTime::never()) <= now_) {
      for (const agent::RankSegment& rank : ranks_) agent_->on_gone(rank.rank);
    }
    // A turn that comes late knows only that nothing had ended when it was due.
    agent_->take_turn(clock().local(std::min(turn_at_, now_)) - kWakingNs);
    // By the wall clock, which hosts agree on to a millisecond or so.
    constexpr Nanos kEveryNs = agent::Agent::kTurnEveryNs;
    const Nanos phase_ns = sim::Random(raw(self_)).up_to(kMilli);
    turn_at_ = std::min(next_end, now_ + kEveryNs - (now_.ns + kEveryNs + phase_ns) % kEveryNs);
    expect({.at = turn_at_, .kind = Kind::op_end});
  }
  // Gives the time of the next.
  SimTime play_ends() {
    for (const auto& [rank, at, how] : job_.options_.ends) {
      if (job_.placement_.agent(job_.placement_.host_of(rank)) != self_) continue;
      if (at > now_) return at;
      job_.segments_[rank].ending = how;
      if (how == timeline::Ending::running) agent_->on_gone(NodeId{rank});
    }
    return SimTime::never();
  }

  Job& job_;
  std::vector<agent::RankSegment> ranks_;
  std::vector<ScriptedProbe*> probes_;
  SimTime unplayed_;
  SimTime turn_at_ = kJoined;
  bool turn_due_ = false;
  std::vector<timeline::SourcePlace> unknown_place_{{"unknown"}};
  std::optional<agent::Agent> agent_;
};

Job::Job(const Execution& execution, RecordSink& sink, JobOptions options)
    : execution_(execution),
      options_(std::move(options)),
      placement_(execution.scenario()),
      segments_(placement_.ranks) {
  const std::uint32_t cloned = options_.cloned_hosts;
  if (cloned != 0) placement_.ranks = cloned * placement_.ranks_per_host;
  world_ = {placement_.conditions, &sink, options_.observer, {placement_.ranks, 1}, kJoined};
  world_.queues.emplace_back(world_.deal, 0);
  RunInfo run{.nodes = placement_.ranks, .mpi = true};
  for (std::uint32_t host = 0; host < placement_.hosts(); ++host) {
    hosts_.push_back(std::make_unique<AgentHost>(*this, placement_.agent(host)));
    run.hosts.push_back({"host" + std::to_string(host)});
  }

  Part world(placement_.ranks);
  std::iota(world.begin(), world.end(), 0U);
  for (std::uint32_t rank = 0; rank < execution.scenario().ranks; ++rank) {
    const AgentHost& host = *hosts_[placement_.host_of(rank)];
    probes_.emplace_back(execution, rank, world, host.tick_clock(), segments_[rank]);
  }
  std::vector<NodeId> agent_of;
  for (const std::uint32_t rank : world) {
    const std::uint32_t host = placement_.host_of(rank);
    const std::uint32_t seat = rank % placement_.ranks_per_host;
    const std::uint32_t actor = cloned == 0 ? rank : seat == 0 ? host : cloned + seat - 1;
    hosts_[host]->attach(NodeId{rank}, segments_[actor], probes_[actor]);
    run.hosts[host].nodes.add(NodeId{rank});
    agent_of.push_back(placement_.agent(host));
  }

  agent::AgentConfig config{.fan_in = placement_.fan_in};
  config.node.layout = std::make_shared<Layout>(run, config.fan_in, agent::agents_among(agent_of));
  config.agent_of = std::make_shared<std::vector<NodeId>>(std::move(agent_of));
  for (; running_ < hosts_.size(); ++running_) {
    if (world_.observer != nullptr) world_.observer->woke(placement_.agent(running_), kJoined);
    hosts_[running_]->start(config);
    if (world_.observer != nullptr) world_.observer->slept();
  }
}

Job::~Job() = default;

bool Job::run_until(SimTime limit) {
  const sim::EventQueue& queue = world_.queues.front();
  for (SimTime now = queue.next(); running_ > 0 && now < limit; now = queue.next()) {
    AgentHost& host = *hosts_[placement_.host_of(raw(queue.due_before(now + 1).value()))];
    const bool was_running = host.running();
    if (was_running) host.play_until(now);
    host.wake();
    if (was_running && !host.running()) --running_;
  }
  return running_ == 0;
}

Nanos Job::run_time_ns(SimTime time) const {
  return hosts_[0]->clock().local(time) - hosts_[0]->clock().local(kOrigin);
}

const sim::SimulatedHost& Job::host(NodeId agent) const {
  return *hosts_[placement_.host_of(raw(agent))];
}

}  // namespace lastin::mpi_sim
