// What the kernel's scheduler has counted for a thread.
#pragma once

#include <unistd.h>

#include <array>
#include <cstdlib>
#include <optional>

#include "base/ids.h"
#include "os/fd.h"

namespace lastin::agent {

struct SchedulerTimes {
  Nanos running_ns;
  Nanos queued_ns;  // Waiting for a core.
};

// From an open `schedstat` of /proc. Empty if the thread has gone, or the kernel keeps no count.
inline std::optional<SchedulerTimes> read_scheduler_times(const Fd& schedstat) {
  std::array<char, 80> text{};
  if (pread(schedstat.get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
  char* rest = nullptr;
  const Nanos running_ns = std::strtoll(text.data(), &rest, 10);
  if (running_ns == 0) return std::nullopt;
  return SchedulerTimes{running_ns, std::strtoll(rest, nullptr, 10)};
}

}  // namespace lastin::agent
