// Where lastin's helpers may run: wherever their rank or its launcher may, so that the kernel finds
// an idle core or hyperthread if the job has one. The MPI probe asks too, so this needs only libc.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <string_view>

#include "job/launchers.h"
#include "os/cores.h"

namespace lastin {
namespace ancestors {

inline int open_file(pid_t process, const char* name) {
  std::array<char, 48> path{};
  std::snprintf(path.data(), path.size(), "/proc/%d/%s", process, name);
  return open(path.data(), O_RDONLY | O_CLOEXEC);
}

// Zero if that cannot be told.
inline pid_t parent_of(pid_t process) {
  std::array<char, 128> status{};
  const int file = open_file(process, "stat");
  const bool known = read(file, status.data(), status.size() - 1) > 0;
  close(file);
  // After its name come a space, its state and its parent.
  const char* const name_end = known ? std::strrchr(status.data(), ')') : nullptr;
  if (name_end == nullptr || std::strlen(name_end) < 4) return 0;
  return static_cast<pid_t>(std::strtol(name_end + 3, nullptr, 10));
}

// `entry` is NAME=VALUE.
inline bool began_with(pid_t process, std::string_view entry) {
  std::array<char, 1'024> piece{};
  const int file = open_file(process, "environ");
  std::size_t length = 0;
  bool alike = true;
  bool found = false;
  for (ssize_t size = 0; !found && (size = read(file, piece.data(), piece.size())) > 0;) {
    for (const char letter : std::string_view(piece.data(), size)) {
      found = found || (letter == 0 && alike && length == entry.size());
      alike = letter == 0 || (alike && length < entry.size() && entry[length] == letter);
      length = letter == 0 ? 0 : length + 1;
    }
  }
  close(file);
  return found;
}

}  // namespace ancestors

// A script or tool that stands between the two is bound as the rank is, and was told its number.
inline Cores launchers_cores() {
  constexpr int kMostWrappers = 8;
  pid_t ancestor = getppid();
  Cores cores = Cores::of(0).with(Cores::of(ancestor));
  const Launcher* const launcher = own_launcher();
  if (launcher == nullptr) return cores;
  std::array<char, 64> rank{};
  std::snprintf(rank.data(), rank.size(), "%s=%s", launcher->rank, std::getenv(launcher->rank));
  for (int left = kMostWrappers; left > 0 && ancestors::began_with(ancestor, rank.data()); --left) {
    ancestor = ancestors::parent_of(ancestor);
    // One whose launcher has gone has been handed to the first process, which may run anywhere.
    if (ancestor <= 1) break;
    cores = cores.with(Cores::of(ancestor));
  }
  return cores;
}

}  // namespace lastin
