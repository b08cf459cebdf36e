// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace lastin::timeline {

// By the name of a site's call. A persistent collective begins in MPI_Start.
inline bool may_begin_generation(std::string_view call) {
  constexpr std::array kStems{"arrier",  "llreduce",      "llgather",
                              "lltoall", "educe_scatter", "_Start"};
  return std::ranges::any_of(
      kStems, [&](const char* stem) { return call.find(stem) != std::string_view::npos; });
}

}  // namespace lastin::timeline
