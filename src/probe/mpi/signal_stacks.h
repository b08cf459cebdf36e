// Only a thread itself can see its signal stack, and one that is too small for a sample's signal
// would kill the process. So the program's calls of sigaltstack are shown to the sampler.
#pragma once

namespace lastin::mpi {

// Once, before any sample. It covers libraries that are opened later too.
void watch_signal_stacks();

}  // namespace lastin::mpi
