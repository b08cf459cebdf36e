// Shows the sampler's signal what the program does that would make it harmful.
#pragma once

namespace lastin::mpi {

// Once, before any sample. From then on it learns of signal stacks, masks, actions and sleeps.
void guard_signal();
// Only of actions, which fatal_signals.h needs too. It may be called again.
void watch_signal_actions();

}  // namespace lastin::mpi
