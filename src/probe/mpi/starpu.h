// The adapter that tells tasks.h about StarPU-MPI 1.3 or 1.4, with none of its headers.
#pragma once

#include <cstdint>

namespace lastin::mpi {

enum class StarPu : std::uint8_t { absent, known, unknown };

// Both are called inside MPI_Init. The second does nothing unless the first has said `known`.
StarPu find_starpu();
void watch_starpu();

}  // namespace lastin::mpi
