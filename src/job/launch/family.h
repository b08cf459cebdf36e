// Finds a launcher's descendants on this machine, also those whose parents have ended and those
// with process groups of their own, as `timeout` and Open MPI make them.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace lastin {

// Set in all that a launcher starts.
inline constexpr const char* kLauncherVariable = "LASTIN_LAUNCHER";

class Family {
 public:
  // Make it in the launcher.
  Family();
  // In a child, before it becomes another program.
  void join() const;
  // Likewise, so that it and its descendants are found even if they clear their environment. The
  // brand is a huge value of `ulimit -x`, a limit that Linux ignores.
  void brand() const;
  // The living processes of this session that are in `group`, apart from its leader, or descend
  // from one that joined. Daemons, lastin's among them, have left the session.
  [[nodiscard]] std::vector<pid_t> members(pid_t group) const;

 private:
  [[nodiscard]] rlim_t brand_value() const;

  pid_t launcher_;
};

// Whether this process descends from a launcher. One that a job has submitted to a batch system has
// only its variables.
bool is_inside_a_job();

// The processes and threads that count towards this user's `ulimit -u`, as far as /proc shows.
std::uint64_t tasks_of_this_user();
// How many more the tightest `pids.max` allows, or the largest number if there is none. `cgroups`
// is the text of /proc/PID/cgroup, and `mount` is where those of either version are mounted.
std::uint64_t tasks_left_in(const std::string& cgroups, const std::filesystem::path& mount);

}  // namespace lastin
