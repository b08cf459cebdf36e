// Names a process, so that another can later tell whether it is still there, be it suspended.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace lastin {

enum class Fate : std::uint8_t { unknown, alive, gone };

struct ProcessMark {
  std::string host;
  std::string boot;
  std::string pid_space;
  std::string time_space;
  std::uint32_t pid = 0;  // Zero if it was gone already.
  std::uint64_t started_ticks = 0;

  static ProcessMark of(pid_t process);
  // It is unknown on another machine, and in another container.
  [[nodiscard]] Fate fate() const;
};

}  // namespace lastin
