// Guesses which barrier has the time-step loop, and which of its calls, from a stretch of the run.
//
// The stretch grows by fixed amounts until a loop in it has settled. Each look sees just the
// generations that the facts up to one piece have counted, so what is saved later changes nothing.
#pragma once

#include "steps/step_rule.h"

namespace lastin {

struct GuessScope {
  NodeSet ranks;                     // If there are any, a loop of theirs alone is preferred.
  std::optional<Nanos> after_ns;     // The last turn of an earlier loop.
  std::size_t end_piece = SIZE_MAX;  // The facts from there on are not used, nor the run's end.
};

struct Guess {
  std::optional<StepRule> rule;
  bool pending = false;   // A look is due, and some of its generations are not saved yet.
  bool may_mark = false;  // Some of the ranks can mark steps, by the facts that it has used.
};

Guess guess_loop(const SavedRun& run, const GuessScope& scope);

}  // namespace lastin
