// Threads that share out rounds of work which last only microseconds.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace lastin::sim {

// A round ends when its jobs are done, not when every thread has looked in, so a thread that the
// machine has descheduled between jobs holds nobody up. Each thread prefers the same jobs each
// round, which keeps their data in its cache.
class Crew {
 public:
  static constexpr unsigned kMaxJobs = 64;

  // `threads` counts the caller of run(). Each has a job of its own number, from 0.
  Crew(unsigned threads, std::function<void(unsigned job)> work);
  ~Crew();
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;

  // Runs each job whose bit is set, and rethrows an exception of theirs.
  void run(std::uint64_t jobs);

 private:
  void take_jobs(unsigned favourite);
  void serve(unsigned favourite);

  std::function<void(unsigned)> work_;
  alignas(64) std::atomic<std::uint64_t> unclaimed_ = 0;
  alignas(64) std::atomic<int> unfinished_ = 0;
  alignas(64) std::atomic<std::uint32_t> round_ = 0;
  std::atomic<bool> dismissed_ = false;
  std::mutex error_mutex_;
  std::exception_ptr error_;
  std::vector<std::jthread> threads_;
};

}  // namespace lastin::sim
