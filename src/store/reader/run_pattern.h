// Selectors that stand for several runs, as `exp-*` does.
#pragma once

#include <span>

#include "store/reader/reader.h"

namespace lastin {

inline std::string full_name(const RunInfo& run) { return run.name + "@" + to_hex(run.id); }

// Whether it has a shell's wildcards. It may still be the very name of a run.
inline bool is_run_pattern(std::string_view selector) {
  return selector.find_first_of("*?[") != std::string_view::npos;
}

// Those whose name fits the pattern, or whose NAME@ID does if it has an @. None if the selector is
// no pattern, or is a run's own name.
std::vector<Run> runs_that_fit(std::span<const Run> runs, std::string_view selector);

}  // namespace lastin
