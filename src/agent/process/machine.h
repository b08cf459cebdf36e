// The real machine, as an agent sees it.
#pragma once

#include "agent/host_view.h"
#include "agent/process/known_places.h"
#include "agent/process/rank_settings.h"
#include "agent/process/unwinder.h"
#include "clock/ticks.h"
#include "job/environment.h"

namespace lastin::agent {

class Machine final : public HostView {
 public:
  explicit Machine(RedoFile& redo) : places_(redo) {}

  [[nodiscard]] const TickClock& ticks() const { return ticks_; }
  struct Helpers {
    std::vector<std::string> collectors;  // As HOST:PORT.
    bool other_agents = false;            // The job may have more on this host.
  };
  // Notes which of the job's lastin processes run here. Call it once all have started.
  void find_own_processes(const Helpers& helpers);
  void add_rank(NodeId rank, pid_t process);

  Reading read_clocks() override;
  Nanos own_cpu_ns() override;
  std::vector<Turn> own_turns(std::uint64_t from_ticks, std::uint64_t to_ticks) override;
  bool is_stopped(NodeId rank) override;
  bool is_suspended(NodeId rank) override;
  bool lost_launcher() override { return launcher_was_killed(); }
  HostSettings settings() override { return settings_of_ranks(processes_); }
  const std::vector<timeline::SourcePlace>& places(const timeline::ReturnAddress& address) override;
  std::vector<timeline::ReturnAddress> unwind(NodeId rank, const timeline::Sample& sample) override;

 private:
  struct Own {
    pid_t process;
    bool agent;  // Then a log has all its threads.
    clockid_t clock{};
    Mapped<TurnLog> log = nullptr;
    Nanos unlogged_ns = 0;  // As last read.
    bool died = false;
  };

  void look_for_helpers();
  Symbols& symbols(const std::string& path);

  TickClock ticks_;
  Helpers helpers_;
  std::vector<Own> own_;
  bool awaits_collector_ = false;
  std::uint64_t readings_ = 0;
  Nanos unlogged_ns_ = 0;
  std::map<NodeId, pid_t> processes_;
  std::map<std::string, Fd> programs_;  // They stay open for successors, who may find others there.
  std::map<std::string, Symbols> modules_;
  KnownPlaces places_;
  std::map<NodeId, Unwinder> unwinders_;
};

}  // namespace lastin::agent
