// Stubs stand for the table's calls from the moment that MPI is loaded, and each only jumps through
// a slot. So a probe can be loaded later, when the program turns out to use MPI.
#pragma once

#include <cstdint>

#include "probe/mpi/preload/slots.h"

namespace lastin::mpi {

std::uintptr_t stub_address(std::size_t slot);

// Each stub jumps to its slot's function from now on. A region call's may be null. If `on_start` is
// given, the calls that start MPI call it first, and it must call this again without one.
void aim_stubs(const Slots& slots, void (*on_start)() = nullptr);

}  // namespace lastin::mpi
