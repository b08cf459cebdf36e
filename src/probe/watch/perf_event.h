// Samples of one of this process's threads, which the kernel takes by that thread's CPU clock. The
// thread gets no signal, and runs no code of ours.
#pragma once

#include <sys/types.h>

#include <optional>

#include "timeline/samples.h"

struct perf_event_mmap_page;

namespace lastin::watch {

// Closed if all zeros. Any thread may start or stop it. All else is for one thread at a time.
class PerfEvent {
 public:
  // Once, before any is opened. The kernel counts events' buffers as locked by the user, who can
  // lock that much less in any process. So the host's `processes` take a quarter of `ulimit -l` at
  // most. Returns whether there is such a limit.
  static bool prepare(int processes);
  static bool over_share();

  struct Options {
    pid_t thread = 0;
    // Without this, a sample that falls due in the kernel is left out. More sites allow that.
    bool in_kernel = false;
    std::uint64_t period_ns = 0;
    // For so many samples, a power of two. The descriptor is readable when that is nearly used.
    std::uint32_t room = 1;
    bool last_resort = false;  // It may take more locked memory than is the process's share.
  };

  // It is stopped at first. False if the system refuses, or the process is short of descriptors
  // or of locked memory.
  bool open(const Options& options);
  void close();
  [[nodiscard]] bool is_open() const { return file_ != 0; }
  [[nodiscard]] int descriptor() const { return file_ - 1; }

  // A period goes on from where it was stopped.
  void start() const;
  void stop() const;
  void set_period(std::uint64_t period_ns) const;

  // How long ago the oldest sample was taken, if there is one. Then either take or skip it.
  [[nodiscard]] std::optional<std::uint64_t> oldest_age_ns();
  [[nodiscard]] std::uintptr_t oldest_code() const;
  // Fills in the registers, the bytes and their size.
  void take(timeline::Sample& sample);
  void skip();

 private:
  // From the oldest record.
  void copy(std::size_t offset, void* to, std::size_t bytes) const;
  [[nodiscard]] std::uint64_t word_at(std::size_t offset) const;

  std::atomic<int> file_ = 0;  // The descriptor plus 1.
  std::uint64_t id_ = 0;
  perf_event_mmap_page* page_ = nullptr;
  std::size_t data_bytes_ = 0;
};

}  // namespace lastin::watch
