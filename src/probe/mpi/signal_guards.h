// Shows the sampler's signal what the program does that would make it harmful.
#pragma once

namespace lastin::mpi {

// Once, before any sample. From then on it learns of signal stacks, masks, actions and sleeps.
void guard_signal();

}  // namespace lastin::mpi
