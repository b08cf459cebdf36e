#include "job/launch/family.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <limits>
#include <sstream>

#include "base/parent.h"
#include "os/small_file.h"

namespace lastin {
namespace {

// None if /proc is that of another namespace, whose numbers mean other processes here.
std::vector<pid_t> all_processes() {
  std::vector<pid_t> all;
  std::error_code error;
  if (std::filesystem::read_symlink("/proc/self", error) != std::to_string(getpid())) return all;
  for (std::filesystem::directory_iterator entry("/proc", error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const long pid = std::strtol(entry->path().filename().c_str(), nullptr, 10);
    if (pid > 0) all.push_back(static_cast<pid_t>(pid));
  }
  return all;
}

std::string file_of(pid_t process, const char* name) {
  return get_file(fmt::format("/proc/{}/{}", process, name));
}

long number_in(const std::string& status, std::string_view field) {
  const std::size_t place = status.find(fmt::format("\n{}:", field));
  return place == std::string::npos ? -1
                                    : std::strtol(&status[place + field.size() + 2], nullptr, 10);
}

bool lives(pid_t process) {
  const std::string status = file_of(process, "status");
  return number_in(status, "Threads") > (status.find("\nState:\tZ") != std::string::npos ? 1 : 0);
}

}  // namespace

Family::Family() : launcher_(getpid()) {}

void Family::join() const { setenv(kLauncherVariable, std::to_string(launcher_).c_str(), 1); }

bool is_inside_a_job() {
  const char* const launcher = std::getenv(kLauncherVariable);
  for (pid_t above = getppid(); launcher != nullptr && above > 0; above = parent_of(above)) {
    // On another host the number may be any program's.
    if (std::to_string(above) == launcher)
      return file_of(above, "comm") == file_of(getpid(), "comm");
  }
  return false;
}

rlim_t Family::brand_value() const { return (rlim_t{1} << 40) + launcher_; }

void Family::brand() const {
  const rlimit branded{brand_value(), RLIM_INFINITY};
  setrlimit(RLIMIT_LOCKS, &branded);
}

std::vector<pid_t> Family::members(pid_t group) const {
  const std::string mark = fmt::format("{}={}", kLauncherVariable, launcher_) + '\0';
  std::vector<pid_t> found = all_processes();
  std::erase_if(found, [&, session = getsid(0)](pid_t one) {
    if (one == group || one == getpid() || getsid(one) != session) return true;
    rlimit locks{};
    prlimit(one, RLIMIT_LOCKS, nullptr, &locks);
    if (getpgid(one) == group || locks.rlim_cur == brand_value()) return !lives(one);
    return file_of(one, "environ").find(mark) == std::string::npos;
  });
  return found;
}

std::uint64_t tasks_of_this_user() {
  std::uint64_t tasks = 0;
  for (const pid_t process : all_processes()) {
    const std::string status = file_of(process, "status");
    if (number_in(status, "Uid") == getuid()) tasks += std::max(number_in(status, "Threads"), 0L);
  }
  return tasks;
}

std::uint64_t tasks_left_in(const std::string& cgroups, const std::filesystem::path& mount) {
  std::uint64_t left = std::numeric_limits<std::uint64_t>::max();
  std::istringstream lines(cgroups);
  for (std::string number, controller, name; std::getline(lines, number, ':') &&
                                             std::getline(lines, controller, ':') &&
                                             std::getline(lines, name);) {
    if (!controller.empty() && controller != "pids") continue;
    std::filesystem::path folder = mount / controller;
    for (const std::filesystem::path& part : std::filesystem::path(name)) {
      folder /= part.relative_path();
      std::uint64_t most = 0;
      std::uint64_t used = 0;
      std::istringstream both(get_file(folder / "pids.max") + " " +
                              get_file(folder / "pids.current"));
      if (both >> most >> used) left = std::min(left, most - std::min(most, used));
    }
  }
  return left;
}

}  // namespace lastin
