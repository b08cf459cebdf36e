// Samples the ranks that are stopped, whose own watchdogs are then stopped too. That shows in an
// alarm that has rung and is not answered. It needs leave to trace a rank, though it never does;
// without that, a stop is known and its stack is not.
#pragma once

#include <vector>

#include "clock/ticks.h"
#include "net/fd.h"
#include "timeline/format.h"

namespace lastin::agent {

class StopSampler {
 public:
  explicit StopSampler(const TickClock& ticks);

  // All before the first find_alarms().
  void add(pid_t process, timeline::Segment& segment);
  // Takes up the alarms of the ranks that have started their watchdogs since.
  void find_alarms();

  // Call on_ready() when this is readable.
  [[nodiscard]] int descriptor() const { return events_.get(); }
  void on_ready();

 private:
  struct Process {
    pid_t id;
    timeline::Watched* watched;
    bool found = false;
    Fd alarms;
  };

  void listen(int operation);
  void sample(const Process& process) const;

  const TickClock& ticks_;
  Fd events_;  // The two below.
  Fd rung_;    // All ranks' alarms.
  Fd pause_;   // In which a watchdog that runs answers its alarm.
  std::vector<Process> processes_;
};

}  // namespace lastin::agent
