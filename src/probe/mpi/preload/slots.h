// The contract between the preloaded library and a probe, which wraps the calls of one MPI ABI.
//
// A wrapper stands directly in front of the MPI library's own function, under both of its names.
// So each call reaches it once, whatever tools and language bindings it went through first, and
// they see nothing of the probe. What the library itself calls on the way may reach a wrapper too.
//
// For its own needs a probe calls PMPI_ names and uses mpi.h's constants as any program does, but
// not before its Wrap is called. It links no MPI library: library_symbols.h lists what it uses,
// and the preloaded library binds those references to the MPI library's own definitions, past
// every tool and wrapper. A function that the library lacks is then null.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <string_view>

#include "job/launchers.h"

namespace lastin::mpi {

// The table's calls, and then the region calls.
enum Slot : std::size_t {
#define CALL(name, ...) k##name,
#define COUNT CALL
#include "probe/mpi/calls.def"
  kRegionBegin,
  kRegionEnd,
  kFortranRegionBegin,
  kStep,
  kSlots
};

inline constexpr std::array<const char*, kRegionBegin> kCallNames{
#define CALL(name, ...) "MPI_" #name,
#define COUNT CALL
#include "probe/mpi/calls.def"
};

// Whether a launcher's variables leave this process as the one to speak for its job.
inline bool is_first_rank() {
  for (const Launcher& launcher : kLaunchers) {
    if (const char* rank = std::getenv(launcher.rank)) return std::string_view(rank) == "0";
  }
  return true;
}

using Slots = std::array<void*, kSlots>;

// Whether `code` is in a shared library that stands between the program and a wrapper: MPI, its
// Fortran bindings, or another tool. The program's call site is the innermost frame that is not.
// Any thread may ask. It takes tens of microseconds, so keep the answer.
using IsMpiLayer = bool(std::uintptr_t code);

// A probe's one export. It is given the MPI library's functions, null where that has none, and puts
// its wrappers in their place. It is called once, before the program's first MPI_Init,
// MPI_Init_thread or MPI_Session_ call goes on. No frame lies between a wrapper and its caller.
using Wrap = void(Slots& slots, IsMpiLayer* is_mpi_layer);
inline constexpr const char* kWrapSymbol = "lastin_mpi_wrap";

}  // namespace lastin::mpi
