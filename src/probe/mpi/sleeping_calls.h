// Stands in for the C library's functions that a stop leaves asleep, and a handler ends with EINTR.
#pragma once

namespace lastin::mpi {

// Once. From then on the sampler's signal keeps out of them.
void watch_sleeping_calls();

}  // namespace lastin::mpi
