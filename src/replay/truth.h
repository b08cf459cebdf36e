// The file of `replay --truth`: who truly was ready last, known without the profiler.
#pragma once

#include <array>
#include <deque>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "replay/workload.h"

namespace lastin {

struct TrueArrival {
  std::uint32_t barrier = 0;  // An index into the workload's barriers.
  std::uint32_t node = 0;
  std::uint64_t generation = 0;
  Nanos ready_ns = 0;  // On the true clock, since the common start.
  // An interrupt can come between that reading and the op's return. By this time it had returned.
  // Zero in virtual time.
  Nanos returned_ns = 0;
};

// Holds only the generations that some, but not all, members have reported. Not thread-safe.
class TruthWriter {
 public:
  // Throws BadInput if the file cannot be made. What it held stays until there is a line to
  // write, so that a run that is refused loses nothing.
  TruthWriter(const Workload& workload, const std::filesystem::path& file);

  // Each node's arrivals at a barrier must come in order. A generation's last one writes its line.
  void add(const TrueArrival& arrival);
  // Throws if anything could not be written.
  void close();

 private:
  static constexpr std::size_t kKept = 8;
  using Latest = std::array<std::pair<Nanos, std::uint32_t>, kKept>;  // Latest first.
  struct Open {
    std::uint32_t arrivals = 0;
    Latest ready{};
    Latest returned{};
  };
  struct Log {
    std::string quoted_name;
    std::uint32_t members = 0;
    std::uint64_t first_open = 0;
    std::deque<Open> open;
  };

  void wipe_once();
  void write(const Log& log);

  std::filesystem::path path_;
  std::ofstream out_;
  bool wiped_ = false;
  std::vector<Log> logs_;
};

}  // namespace lastin
