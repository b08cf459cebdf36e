// One budget for the walks of all the barriers whose root an agent is. Its lottery bounds their
// number, but for the largest losses and places that are new. A thousand barriers can have those at
// once, and each walk would go over the same calls again. So what does not fit is shed in order:
// first full walks of ordinary generations, then their chains, then full walks of the others, and
// only then the oldest of those themselves. A walk that skims still finds a delay, since that is a
// long stretch. A single barrier always fits.
//
// Costs are estimated from how many entries the ranks here wrote, so they are the same in the
// simulator. Generations under a millisecond do not count for that.
#pragma once

#include <array>
#include <deque>
#include <utility>

#include "agent/reduce/walk_lottery.h"

namespace lastin::agent {

class WalkBudget {
 public:
  // `unusual` includes those that have no baseline yet.
  enum class Kind : std::uint8_t { ordinary_in_full, ordinary, unusual_in_full, unusual };

  WalkBudget();

  WalkLottery& lottery() { return lottery_; }

  // After each refresh of the ranks, with Ranks::churn().
  void on_turn(RunTime now, std::uint64_t entries);
  // Whether the generation between those two times may be walked so. Then release() must follow.
  bool take(Kind kind, RunTime from, RunTime to);
  // For an unusual one that was refused. It is walked all the same, and the oldest is to be given
  // up.
  void overdraw() { ++under_way_, ++overdrawn_; }
  [[nodiscard]] std::size_t overdrawn() const { return overdrawn_; }
  std::size_t take_overdrawn() { return std::exchange(overdrawn_, 0); }
  // How long those that were taken since the last call kept the agent busy. On a crowded host that
  // is several times the estimate.
  void on_walked(Nanos took_ns);
  // The ranks have ended, and wait only so long.
  void hurry();
  void release(std::size_t generations) { under_way_ -= generations; }

 private:
  [[nodiscard]] double entries_by(RunTime time) const;

  WalkLottery lottery_;
  std::deque<std::pair<RunTime, std::uint64_t>> turns_{{}};
  std::array<Nanos, 4> credit_ns_{};  // These two are by kind.
  std::array<Nanos, 4> estimated_ns_{};
  std::size_t under_way_ = 0;
  std::size_t overdrawn_ = 0;
};

}  // namespace lastin::agent
