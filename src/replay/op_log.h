// The files of `replay --op-log`: when each run of an op began and ended, known without the
// profiler, and on any number of machines.
#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <stdexcept>

namespace lastin {

// Kept in memory until the end, since writing would stall all nodes in the same steps.
class OpLog {
 public:
  struct Run {
    std::int64_t op;
    std::int64_t step;
    std::int64_t began_ns;  // These two are on the machine's monotonic clock.
    std::int64_t ended_ns;
  };

  // From any worker.
  void add(const Run& run) {
    const std::lock_guard lock(mutex_);
    runs_.push_back(run);
  }

  void write(const std::filesystem::path& file) const {
    std::ofstream out(file, std::ios::binary);
    for (const Run& run : runs_) out.write(reinterpret_cast<const char*>(&run), sizeof run);
    out.close();
    if (!out) throw std::runtime_error("cannot write " + file.string());
  }

 private:
  std::mutex mutex_;
  std::deque<Run> runs_;
};

}  // namespace lastin
