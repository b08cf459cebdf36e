// Starts a host's keeper, which is the program lastin-agent beside the probe.
#pragma once

#include "base/spawn.h"

namespace lastin::mpi {

// In MPI_Init. It copies all that the program may be changing when a keeper is started again.
void prepare_keeper_start();
// On one thread at a time, beside the program's.
Spawned start_keeper(int listener, int limit_ms);

}  // namespace lastin::mpi
