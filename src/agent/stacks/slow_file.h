// Which file a blocked run of an op waited for, from its thread's samples.
#pragma once

#include <span>
#include <string>

#include "record/record.h"

namespace lastin::agent {

struct FileSample {
  Nanos into_run_ns = 0;
  std::uint64_t cpu_ns = 0;  // Of a blocked thread, or else zero.
  std::string path;          // Empty if it was not blocked on a file.
};

struct BlockedRun {
  std::span<const FileSample> samples;  // In the order of time.
  Nanos length_ns = 0;
  Nanos delay_ns = 0;
  Nanos usually_blocked_ns = 0;
  const BlockedRun* usual = nullptr;  // A run that was on time, if one has samples.
};

// None unless one file has most of the delay, even if all of the usual blocking was on it too
// that is not known to be on others.
SlowFile slow_file(const BlockedRun& run);

}  // namespace lastin::agent
