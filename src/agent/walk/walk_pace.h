// When a root begins its new walks, in a job of several hosts.
//
// Walks cross hosts in dozens of rounds of messages. Each round takes ranks' cores, at much the
// same cost for one walk as for fifty. So a root begins walks only once in each period of the run's
// clock, which all roots share (journal/cost-of-walks.md). Where waiting could lose a path, or make
// a record late, walks begin in every turn.
#pragma once

#include "agent/run_clock.h"
#include "clock/beat.h"

namespace lastin::agent {

class WalkPace {
 public:
  static constexpr Nanos kPeriodNs = 4 * kBeatNs;

  // In each turn, with Ranks::churn(). Whether a rank here writes too fast for walks to wait.
  bool is_dense(std::uint64_t entries);
  // Some host is dense. Gives whether it is time to tell the neighbours again.
  bool hasten(RunTime now);
  // A walk has come back, after waiting so long for other agents' answers.
  void on_walked(RunTime now, Nanos asking_ns);
  // Whether so many new walks begin now.
  bool begins(RunTime now, std::size_t walks);

 private:
  std::uint64_t entries_ = 0;
  RunTime prompt_until_;
  RunTime word_due_;
  RunTime next_period_;
  RunTime open_until_;
};

}  // namespace lastin::agent
