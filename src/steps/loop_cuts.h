// Where the steps of a loop that was found begin.
#pragma once

#include "steps/main_loop.h"
#include "steps/step_builder.h"

namespace lastin::agent {

// Another barrier's calls and when they ended, the oldest first.
using TailCalls = std::deque<std::pair<Label, Nanos>>;

// Uses `tail` up. Its calls in a step's first generation, and the time until them, belong to the
// step before.
StepBuilder::Cut cut_at(const MainLoop& loop, TailCalls& tail);

}  // namespace lastin::agent
