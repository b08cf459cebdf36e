// A line on standard error that shows how far long work has come, if that is a terminal.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace lastin {

class ProgressLine {
 public:
  // `unit` is what gets counted, as in "step".
  ProgressLine(std::string unit, std::uint64_t total);
  // Wipes the line.
  ~ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;

  // Cheap enough to call often: it draws a few times a second.
  void update(std::uint64_t done);

 private:
  using Clock = std::chrono::steady_clock;

  std::string unit_;
  std::uint64_t total_;
  bool terminal_;
  Clock::time_point began_ = Clock::now();
  Clock::time_point drawn_ = began_;
};

}  // namespace lastin
