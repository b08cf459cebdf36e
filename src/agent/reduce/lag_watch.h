// Tells an agent that falls ever further behind from one that is catching up after an outage. It
// goes by how old rows are when they are passed on, so it does not matter what holds them up: this
// agent, one below it, or the network.
#pragma once

#include "agent/run_clock.h"

namespace lastin::agent {

class LagWatch {
 public:
  // With the latest arrival among rows that are passed on together.
  void on_passed(RunTime arrival) { oldest_ = std::min(oldest_.value_or(arrival), arrival); }
  // Call it at the start of each turn. It decides sooner if the agent is `crowded` by what waits.
  [[nodiscard]] bool loses_ground(RunTime now, bool crowded = false);

 private:
  struct Lag {
    RunTime at;
    Nanos length_ns = 0;
  };

  std::optional<RunTime> oldest_;  // Since the last turn.
  std::optional<Lag> earlier_;     // Every lag since that one has been long too.
  std::uint32_t idle_turns_ = 0;
};

}  // namespace lastin::agent
