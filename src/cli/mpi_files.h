// Where the files that record MPI lie, in a build or an installation.
#pragma once

#include <filesystem>

#include "base/error.h"

namespace lastin::cli {

inline constexpr const char* kPreloadedLibrary = "liblastin-mpi.so";

// It also holds the probes and the agent. Throws BadInput if there is none.
inline std::filesystem::path library_folder() {
  const auto prefix = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
  for (const char* folder : {"lib", LASTIN_LIBDIR}) {
    if (std::filesystem::exists(prefix / folder / kPreloadedLibrary)) return prefix / folder;
  }
  throw BadInput(
      "this lastin was built without MPI; install libdw-dev and libopenmpi-dev or libmpich-dev, "
      "then build it again");
}

}  // namespace lastin::cli
