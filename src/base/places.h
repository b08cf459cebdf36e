// A bound on how many threads do a thing at once. Hold a place with std::unique_lock.
//
// It stands in for std::counting_semaphore, which in GCC 12 can sleep on although a place is free.
#pragma once

#include <condition_variable>
#include <mutex>

namespace lastin {

class Places {
 public:
  explicit Places(int count) : free_(count) {}

  void lock() {
    std::unique_lock lock(mutex_);
    freed_.wait(lock, [this] { return free_ > 0; });
    --free_;
  }
  bool try_lock() {
    const std::lock_guard lock(mutex_);
    if (free_ == 0) return false;
    --free_;
    return true;
  }
  void unlock() {
    const std::lock_guard lock(mutex_);
    ++free_;
    freed_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  int free_;
};

}  // namespace lastin
