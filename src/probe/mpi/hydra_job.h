// Hydra gives its ranks no name for their job, though several jobs can share a name server.
#pragma once

#include <cstdint>

namespace lastin::mpi {

// A hash of where this job's mpiexec listens, which no other that is running shares. Zero if the
// process that serves this rank cannot be seen, or does not say.
std::uint64_t hydra_job();

}  // namespace lastin::mpi
