// A mutex that many threads may each hold for some tens of nanoseconds. Waking a sleeper costs its
// holder microseconds, so a thread sleeps only if the holder is slow, or it has long had no turn.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

namespace lastin {

class BusyMutex {
 public:
  void lock() {
    if (!mutex_.try_lock()) wait_for_turn();
    turns_.store(turns_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  void unlock() { mutex_.unlock(); }
  // For a condition variable.
  std::mutex& plain() { return mutex_; }

 private:
  void wait_for_turn();

  alignas(64) std::mutex mutex_;
  std::atomic<std::uint32_t> turns_ = 0;
  std::atomic<int> spinners_ = 0;
};

}  // namespace lastin
