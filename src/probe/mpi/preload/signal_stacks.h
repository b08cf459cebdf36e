// Only a thread itself can see its signal stack, and one that is too small for a sample's signal
// would kill the process. So the program's calls of sigaltstack are noted, from before MPI_Init.
#pragma once

#include <sys/types.h>

#include <cstddef>

namespace lastin::mpi {

// In the preloaded library, once it has found MPI.
void note_signal_stacks();

// For the probe, once. `listener` is told of all so far, and of later ones before they are set.
using SignalStackListener = void(pid_t thread, std::size_t bytes);
extern "C" [[gnu::weak, gnu::visibility("default")]] void lastin_watch_signal_stacks(
    SignalStackListener* listener);

}  // namespace lastin::mpi
