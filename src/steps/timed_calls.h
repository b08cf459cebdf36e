// When one rank returned from its calls that are no generation (record/facts.h).
#pragma once

#include "steps/saved_run.h"

namespace lastin {

struct TimedCall {
  Nanos began_ns = 0;          // The work before its first.
  std::vector<Nanos> left_ns;  // Ascending. None is missing before the last.
  bool whole = true;           // Nor after it.
};

// Those whose paths hold the text, by their paths. It reads all of the log.
std::map<std::string, TimedCall> timed_calls(const SavedRun& run, const std::string& log,
                                             std::string_view text);

}  // namespace lastin
