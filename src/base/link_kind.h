// What a link's time went to. Stores of all versions hold that in the start of its label's name,
// where users read it too, and only kind_of_name() knows how.
//
// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include <cstdint>
#include <string_view>

namespace lastin {

enum class LinkKind : std::uint8_t {
  work,       // An op of the program's, or a task.
  file_call,  // Time inside a call, which is still the rank's own work.
  wait        // Time inside any other call, of MPI's or of a task runtime's.
};

inline constexpr std::string_view kTaskPrefix = "task ";
inline constexpr std::string_view kRuntimePrefix = "runtime: ";

constexpr LinkKind kind_of_name(std::string_view name) {
  if (name.starts_with("MPI_File")) return LinkKind::file_call;
  return name.starts_with("MPI_") || name.starts_with(kRuntimePrefix) ? LinkKind::wait
                                                                      : LinkKind::work;
}

}  // namespace lastin
