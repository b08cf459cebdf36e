// Which release of an MPI library this is.
#pragma once

#include <mpi.h>

#include <algorithm>
#include <span>
#include <string_view>
#include <utility>

#include "probe/mpi/process.h"

namespace lastin::mpi {

// The first two numbers after `prefix` in the library's account of itself, or zeros if that begins
// otherwise.
inline std::pair<long, long> version_of(std::string_view prefix) {
  const Buffer<char> version(MPI_MAX_LIBRARY_VERSION_STRING);
  int length = 0;
  if (version.data() == nullptr) return {};
  PMPI_Get_library_version(version.data(), &length);
  if (!std::string_view(version.data()).starts_with(prefix)) return {};
  char* rest = nullptr;
  const long major = std::strtol(version.data() + prefix.size(), &rest, 10);
  return {major, *rest == '.' ? std::strtol(rest + 1, nullptr, 10) : 0};
}

// Its first words, as in "Open MPI v4.1.4", with a zero after them if there is room.
inline void copy_release_name(std::span<char> name) {
  const Buffer<char> version(MPI_MAX_LIBRARY_VERSION_STRING);
  int length = 0;
  if (version.data() == nullptr) return;
  PMPI_Get_library_version(version.data(), &length);
  const std::string_view text = version.data();
  const std::string_view first = text.substr(0, std::min(text.find_first_of(",\n"), name.size()));
  std::ranges::replace_copy(first, name.begin(), '\t', ' ');
}

inline std::pair<long, long> mpich_version() { return version_of("MPICH Version:"); }

}  // namespace lastin::mpi
