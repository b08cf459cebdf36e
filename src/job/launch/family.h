// Finds a launcher's descendants on this machine, also those whose parents have ended and those
// with process groups of their own, as `timeout` and Open MPI make them.
#pragma once

#include <sys/types.h>

#include <cstdint>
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
  // The living processes of this session that are in `group`, apart from its leader, or descend
  // from one that joined. Daemons, lastin's among them, have left the session.
  [[nodiscard]] std::vector<pid_t> members(pid_t group) const;

 private:
  std::string launcher_;
};

// The processes and threads that count towards this user's `ulimit -u`, as far as /proc shows.
std::uint64_t tasks_of_this_user();

}  // namespace lastin
