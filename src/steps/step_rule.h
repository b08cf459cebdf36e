// What tells a run's steps apart: the reader's choice, the program's marks, or a guess.
//
// A rule comes from a fixed first part of the run's facts, so every reader finds the same one at
// any later time, and a step's number never changes once it has been shown.
#pragma once

#include "steps/main_loop.h"
#include "steps/saved_run.h"
#include "steps/step_choice.h"

namespace lastin {

struct StepRule {
  NodeSet members;    // That take the steps.
  std::string marks;  // Their log, if the program marks the steps. Then the rest is not used.

  std::string barrier;  // On which the loop begins,
  Generation from{};    // no sooner than this.
  MainLoop loop;
  bool named = false;  // `loop.once` is a reader's text: a call path, or else a part of some.
  std::string tail;    // Another barrier, if its calls end each step.
  // The named call is no generation, and was timed on that rank. Then `barrier` only has causes.
  std::optional<NodeId> timed_rank;
  Generation first{1};
  std::uint64_t step_effort = 1;  // About what it takes to read one, as effort_of() counts.

  // The run has broken off, and the rest of its facts could give another rule.
  bool provisional = false;

  // Tells it from the run's other rules, as `main:12`. Empty for the one that is read as `step`.
  std::string name;
};

// The work of reading them, in ordinary rows.
std::uint64_t effort_of(const SavedRows& rows);

// Of those ranks, or with none of the run's widest loop. Nothing if there is none, or none yet.
// A program that can mark its steps may still be in its set-up. Until it marks one or closes its
// facts, this is its loop_before_marks().
std::optional<StepRule> first_rule(const SavedRun& run, const NodeSet& ranks = {});
// The first loop of such a program. It has a name, since `step` is kept for the marks.
std::optional<StepRule> loop_before_marks(const SavedRun& run, const NodeSet& ranks = {});
// What was taken for the steps may have been a set-up. These are the loops that followed it, and
// marks that nothing foretold. `ranks` are those that `first` was asked for.
std::vector<StepRule> later_rules(const SavedRun& run, const StepRule& first,
                                  const NodeSet& ranks = {});

// One for each barrier that may make the chosen calls, the likeliest first.
std::vector<StepRule> chosen_rules(const SavedRun& run, const StepChoice& choice);

}  // namespace lastin
