// What the preloaded library and the wrappers built for one MPI library share.
#pragma once

#include <array>
#include <cstddef>

namespace lastin::mpi {

// The table's calls, and then the region calls.
enum Slot : std::size_t {
#define CALL(name, ...) k##name,
#define MPI4 CALL
#include "mpi/calls.def"
  kRegionBegin,
  kRegionEnd,
  kFortranRegionBegin,
  kSlots
};

inline constexpr std::array<const char*, kRegionBegin> kCallNames{
#define CALL(name, ...) "MPI_" #name,
#define MPI4 CALL
#include "mpi/calls.def"
};

using Slots = std::array<void*, kSlots>;

// The wrappers' one export. It is given the MPI library's functions, and puts its own in place.
using Wrap = void(Slots& slots);
inline constexpr const char* kWrapSymbol = "lastin_mpi_wrap";

}  // namespace lastin::mpi
