// Follows a loop from one communicator to the next, as when a model makes its own anew.
#pragma once

#include "steps/loop_cut.h"

namespace lastin {

// The generations of one barrier that a loop's steps are cut from.
struct LoopStretch {
  std::string barrier;
  Generation from{};
  Generation end{};
};

struct LoopMoves {
  std::vector<LoopStretch> stretches;  // One or more, in order.
  // From then on, some turns are made on a barrier that is not followed.
  std::optional<std::pair<Nanos, std::string>> doubt;
  bool undecided = false;  // Later turns are left out, until more records show where they belong.
};

LoopMoves moves_of(const SavedRun& run, const StepRule& rule, const LoopCalls& calls, Rest rest);
// When the loop last made its call.
Nanos last_turn_ns(const SavedRun& run, const StepRule& rule);

}  // namespace lastin
