// The production agents of an MPI job in virtual time, reading what its scripted ranks write.
#pragma once

#include <functional>

#include "agent/agent.h"
#include "mpi_sim/scripted_probe.h"
#include "mpi_sim/segments.h"
#include "mpi_sim/shipping.h"
#include "sim/simulated_host.h"

namespace lastin::mpi_sim {

// A rank that ends before the scenario's SIGTERM. If it is still `running`, it has vanished.
struct RankEnd {
  std::uint32_t rank = 0;
  SimTime at;
  timeline::Ending how = timeline::Ending::running;
};

// Kills an agent, which its keeper starts again at once. From `at` on, it first gets past so many
// points: before and after each datagram, change of a redo log, and request to a collector.
struct AgentKill {
  NodeId agent{};
  SimTime at;
  std::uint32_t points = 0;
  bool by_error = false;  // It is not killed, but its next turn runs out of memory.
};

struct JobOptions {
  sim::Observer* observer = nullptr;
  // Gives what is sent in place of each datagram.
  std::function<std::vector<std::string>(std::string_view)> meddle;
  // Called after a rank has written more, and before its agent reads that.
  std::function<void(std::uint32_t rank, timeline::Segment&)> on_written;
  // Makes a job of this many hosts, of `ranks_per_host` each, out of few timelines. The first ranks
  // of the execution are each host's first rank, and the rest stand in for every host's others.
  std::uint32_t cloned_hosts = 0;
  std::vector<RankEnd> ends;  // In order of time. Each wakes its agent.
  std::uint64_t most_backlog = agent::AgentConfig().most_backlog;
  std::size_t most_communicators = agent::AgentConfig().most_communicators;
  bool builds_differ = false;    // Each host has a program file of its own.
  bool spills = false;           // Ranks can keep for a late agent what their rings cannot.
  std::vector<AgentKill> kills;  // In order of time. With any, records take the way of shipping.h.
  // Whether the kernel shows a rank as stopped. Without this, its stops read as sleeps.
  std::function<bool(std::uint32_t rank, SimTime)> is_suspended;
  bool traced = false;  // Each look finds a rank held by its tracer.
};

class Job {
 public:
  // `execution` and `sink` must outlive this.
  Job(const Execution& execution, RecordSink& sink, JobOptions options = {});
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job();

  // Runs all that happens before `limit`. True if every agent has then stopped or died.
  bool run_until(SimTime limit);
  // The same, for as long as the program and the longest drain take.
  bool finish() { return run_until(execution_.end() + 20 * kSecond); }

  // What the first agent's clock says, which records' times are on.
  [[nodiscard]] Nanos run_time_ns(SimTime time) const;
  [[nodiscard]] const sim::SimulatedHost& host(NodeId agent) const;
  [[nodiscard]] const std::vector<std::string>& warnings() const { return warnings_; }
  [[nodiscard]] std::size_t deaths() const { return deaths_; }
  // The first agent's.
  [[nodiscard]] agent::Epoch epoch() const;
  [[nodiscard]] std::size_t inheritable_bindings() const;

 private:
  class AgentHost;

  const Execution& execution_;
  JobOptions options_;
  Scenario placement_;
  Segments segments_;
  RunInfo run_;
  Collectors collectors_;
  std::size_t deaths_ = 0;
  sim::World world_;
  std::deque<ScriptedProbe> probes_;
  std::vector<std::unique_ptr<AgentHost>> hosts_;
  std::size_t running_ = 0;
  std::vector<std::string> warnings_;
};

}  // namespace lastin::mpi_sim
