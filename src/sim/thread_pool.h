// Threads that share out rounds of work which last only microseconds.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <thread>
#include <vector>

namespace lastin::sim {

// Each job has a thread of its own, so that its data stays in one cache. The caller takes over a
// job whose thread does not turn up, so one that is descheduled between jobs holds nobody up.
class ThreadPool {
 public:
  static constexpr unsigned kMaxJobs = 64;

  // Jobs are numbered from 0, which is the caller's own.
  ThreadPool(unsigned jobs, std::function<void(unsigned job)> work);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;

  // Runs each job whose bit is set, and rethrows an exception of theirs.
  void run(std::uint64_t jobs);

 private:
  enum class State : std::uint32_t { idle, open, taken, dismissed };
  // Only two threads look at a desk.
  struct alignas(64) Desk {
    std::atomic<State> state = State::idle;
    std::exception_ptr error;
  };

  void take_if_open(unsigned job);
  void serve(unsigned job);

  std::function<void(unsigned)> work_;
  std::vector<Desk> desks_;
  std::vector<std::jthread> threads_;
};

}  // namespace lastin::sim
