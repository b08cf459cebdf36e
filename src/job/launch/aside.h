// A call into a file system that hangs cannot be given up, and a thread in one can keep its process
// from exiting. So a launcher works in the store's folder through a child process.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

namespace lastin {

struct Patience {
  std::chrono::seconds for_answer;  // The file system's first.
  std::chrono::seconds for_work;
};
// A long run's records are worth a wait, and a job that is over must not hold its hosts.
inline constexpr Patience kPatienceAtStart{std::chrono::seconds(10), std::chrono::seconds(10)};
inline constexpr Patience kPatienceAtEnd{std::chrono::seconds(2), std::chrono::seconds(20)};

// Gives what `work` does, or nothing if it throws or is late. Late work goes on for some minutes,
// with none of this process's files. With no folder, or no room for a process, it is done here.
std::optional<std::string> work_aside(const std::filesystem::path& folder, Patience patience,
                                      const std::function<std::string()>& work);

}  // namespace lastin
