// Samples the ranks that are stopped, whose own watchdogs are then stopped too. That shows in an
// alarm that has rung and is not answered. It needs leave to trace a rank, though it never does;
// without that, a stop is known and its stack is not.
//
// It has a thread of its own, since a turn in which the agent reads symbols outlasts many a stop.
#pragma once

#include <thread>
#include <vector>

#include "agent/process/join.h"
#include "clock/ticks.h"
#include "os/fd.h"
#include "timeline/format.h"

namespace lastin::agent {

class StopSampler {
 public:
  StopSampler(const TickClock& ticks, const std::vector<AttachedRank>& ranks);

  // Takes up the alarms of the ranks that have started their watchdogs since.
  void find_alarms();

 private:
  struct Process {
    pid_t id;
    timeline::Watched* watched;
    bool found = false;
    Fd alarms;
  };

  void listen(int operation);
  void serve(const std::stop_token& token);
  // Returns whether it is stopped.
  [[nodiscard]] bool sample(const Process& process) const;

  const TickClock& ticks_;
  Fd events_;  // The three below.
  Fd rung_;    // All ranks' alarms.
  Fd pause_;   // In which a watchdog that runs answers its alarm.
  Fd end_;
  std::vector<Process> processes_;
  std::jthread thread_;
};

}  // namespace lastin::agent
