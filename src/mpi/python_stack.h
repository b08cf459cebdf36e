// Reads the calling thread's Python stack, since to the C stack all of mpi4py's callers look alike.
// It uses only Python's stable interface, found in the running interpreter.
#pragma once

#include <cstdint>
#include <vector>

#include "mpi/symbols.h"

namespace lastin::mpi {

// Each takes the interpreter's lock for a moment. On a thread that runs no Python, there are no
// frames. The hash stands for the places, as long as python_places() has been called for them once.
std::uint64_t python_stack_hash(std::size_t frames);
// Innermost first.
std::vector<Place> python_places(std::size_t frames);

}  // namespace lastin::mpi
