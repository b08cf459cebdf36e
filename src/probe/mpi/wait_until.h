// Waiting for what other processes do, while MPI starts and ends.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <ctime>
#include <utility>

namespace lastin::mpi {

// Measures a wait, but for the time in which the waiter was suspended, as those that it waits for
// mostly were too.
class Waited {
 public:
  // Ask at least this often. A longer gap counts as no more.
  static constexpr std::int64_t kLongestGapMs = 1'000;

  std::int64_t us() {
    const std::int64_t before_us = std::exchange(asked_us_, now_us());
    return sum_us_ += std::min(asked_us_ - before_us, 1'000 * kLongestGapMs);
  }
  std::int64_t ms() { return us() / 1'000; }

 private:
  static std::int64_t now_us() {
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1'000'000 + time.tv_nsec / 1'000;
  }

  std::int64_t asked_us_ = now_us();
  std::int64_t sum_us_ = 0;
};

// For any one thing of lastin's at the start of a job of that size. Ranks leave MPI_Init together,
// so it has only to outlast a stall, and a file server that all of them ask at once.
constexpr int start_patience_ms(int ranks) { return 10'000 + 10 * std::min(ranks, 5'000); }

// False if the time passes first. The pauses grow, since thousands of ranks may ask one server.
bool wait_until(auto condition, std::int64_t limit_ms) {
  for (Waited waited; !condition();) {
    const std::int64_t waited_us = waited.us();
    if (waited_us / 1'000 >= limit_ms) return false;
    const timespec pause{0, 1'000 * std::clamp<std::int64_t>(waited_us / 4, 1'000, 250'000)};
    syscall(SYS_nanosleep, &pause, nullptr);  // Side processes wait here too.
  }
  return true;
}

}  // namespace lastin::mpi
