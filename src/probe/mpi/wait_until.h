// Polling for something that other ranks do, while MPI starts.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <ctime>

namespace lastin::mpi {

// False if the time passes first. The pauses grow, since thousands of ranks may ask one server.
bool wait_until(auto condition, std::int64_t limit_ms) {
  const auto now_us = [] {
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1'000'000 + time.tv_nsec / 1'000;
  };
  for (const std::int64_t began_us = now_us(); !condition();) {
    const std::int64_t waited_us = now_us() - began_us;
    if (waited_us / 1'000 >= limit_ms) return false;
    usleep(static_cast<unsigned>(std::clamp<std::int64_t>(waited_us / 4, 1'000, 999'999)));
  }
  return true;
}

}  // namespace lastin::mpi
