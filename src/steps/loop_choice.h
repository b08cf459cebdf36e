// Chooses among the loops that several barriers have in one stretch of a run.
#pragma once

#include "steps/main_loop.h"
#include "steps/saved_run.h"

namespace lastin {

// One barrier's generations in the stretch.
struct LoopCandidate {
  std::string barrier;
  NodeSet members;
  Generation from{};
  Generation end{};
  std::uint64_t effort = 0;
  CallHistory calls;
  std::uint64_t saved = 0;  // Generations since `from`,
  Generation seen_end{};    // and where they end with those that were dropped.
};

struct LoopOption {
  const LoopCandidate* on = nullptr;
  MainLoop loop;
  // Another barrier whose calls end each step, as a solver's with its own communicator do.
  const LoopCandidate* tail = nullptr;
};

// Takes one option or more. A loop that only some of `ranks` take part in is preferred.
LoopOption best_loop(std::vector<LoopOption> options, const NodeSet& ranks,
                     const std::function<Making(const LoopCandidate&)>& making_of);

}  // namespace lastin
